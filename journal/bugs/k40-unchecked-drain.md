**Open** in part. The admin call that drains a node checked nothing. That is fixed, but not a race in `finish-upgrade` that K40 also lists.

Covers K40, which a model found by reading the journal.

**How it showed.** With two of five nodes down, `roost drain` refused a third, but `PUT /v1/admin/drain` reported it as drained. Stopping it then stopped every shard.

**Cause.** The check was in the command, which surveys every node.

**Fix.** A node withholds `drained` unless each shard in which it votes serves, and has a quorum of other voters that answer its pings and are not drained themselves.
Followers do not otherwise hear from each other, so a drained node keeps pinging. Pings sent only on request would have expired between the calls of a slow poller.
`roost drain` and `roost remove` wait for the new `has_handed_over` instead: with `drained`, two drains that block each other would both wait a minute, and say nothing of why.

That still counted a member that answered but was catching up, since only the leader knows who is. So a leader now tells its drained followers who holds a current copy, with each heartbeat, and they count nobody else.
Asking each member in turn was set aside: one with an empty disk does not know that it is behind.

**Cost.** A drained node pings its shards' members every 0.6 s, and gets a short list for each shard every 0.2 s. So `drained` may come 0.2 s later. Not measured.

**Tests.** `drain_call.rs`, and `a_drain_does_not_count_on_a_member_that_is_catching_up`. That one now drains its node first, and shows that it can be spared until then.

**Still open.** The list is new in wire 5, so a member that is catching up counts until `roost finish-upgrade`. One that died or restarted in the last second or so counts too, as one that dies just after the answer would.

And a node that is rolled back while `roost finish-upgrade` runs is shut out only once its peers hear of the raise. That was read and never seen, and needs a race between two releases. Nothing was tried for it.
