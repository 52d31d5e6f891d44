# A new `skip_serializing` erased a stored member

Found by a model tester of apps, in a `World`.

**How it showed.** The build was admitted, and each rewrite dropped the member, with no `roost retire`.

**Cause.** The build still reads the member, so it does not lack it. Its description was that of `skip_serializing_if`.

**Fix.** A description now has *restrictions*, which list the members that a stored type never writes. A build with a new one is refused until the member is retired, at any schema. So is an import under such a build.

| Option | Verdict, by reasoning |
|---|---|
| Hold up the writes that meet the member | This is also how an app converts a table row by row, so an upgrade of Roost would stop those apps |
| One more kind of fact | It changes the digest by which a cluster knows a running build, and 0.3.0 cannot parse it |
| **A list beside the facts, and outside the digest** | Built. It is recorded once wire 7 is in force. A build that is running then adds its own unjudged |

Two builds can now differ with one digest, so a node notes its last build's restrictions in a file of their own. Otherwise the change would pass for a restart.

**What stays.** A record that 0.3.0 kept cannot tell `skip_serializing_if` from `skip_serializing`. So until `finish-upgrade`, and in an export whose builds have the same digests, only a member that was always written is guarded.

**Cost.** Such a conversion needs one `roost retire`, and so does a rollback to it from a build that writes the member. A cluster whose build has restrictions records its description once more at `finish-upgrade`. Turns pay nothing.

**Tests.** `skipped_members` in the SDK, and on real nodes in `upgrade/skipped_members.rs`.
