**Open** in part. The admin call that drains a node checked nothing, and now checks less than `roost drain`.

Covers K40, which a model found by reading the journal.

**How it showed.** With two of five nodes down, `roost drain` refused a third, but `PUT /v1/admin/drain` reported it as drained. Stopping it then stopped every shard.

**Cause.** The check was in the command, which surveys every node.

**Fix.** A node withholds `drained` unless each shard in which it votes serves, and has a quorum of other voters that answer its pings and are not drained themselves.
Followers do not otherwise hear from each other, so a drained node keeps pinging. Pings sent only on request would have expired between the calls of a slow poller.
`roost drain` and `roost remove` wait for the new `has_handed_over` instead: with `drained`, two drains that block each other would both wait a minute, and say nothing of why.

**Cost.** A drained node pings its shards' members every 0.6 s. Not measured.

**Tests.** `drain_call.rs`.

**Still open.** A member that answers but is still catching up counts, as does one that died in the last second or so. Only the leader knows who is caught up, and no message tells a follower. `roost drain` does see it.
`known_bug_a_drain_does_not_count_on_a_member_that_is_catching_up` shows the first.

And a node that is rolled back while `roost finish-upgrade` runs is shut out only once its peers hear of the raise. That was read and never seen, and needs a race between two releases.
