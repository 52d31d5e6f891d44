# A nearly full spare kept a dead member from being replaced

Found by a model tester of [the fix for full disks](set-aside-fills-disk.md), which caused it.

**How it showed.** The nearest spare had 1.4 GiB free, and the shards held a few kilobytes. After 123 s, 16 of 28 still had four copies, beside an empty spare. d031bd6 repairs in 14 s.

**Cause.** The spare dropped every piece but went on answering, and a leader keeps a learner that answers. Nor did the refusal look at the copy's size.

**Fix.** While a voter has failed, a leader passes over a node that has said within five minutes that it is short of room, as it does one that keeps crashing.
And a node takes half a checkpoint's worth of copies even into its last room: 64 MiB on a large disk.

The next tester found that the shard then chose the full node again, as the nearest, and kept it as a learner that failed `/healthz`. A shard with five good voters now passes over it too.

**Cost.** Until `finish-upgrade` no node reports its room, so a larger copy to such a spare still waits, where it used to end the spare.

**Test.** `a_dead_member_is_replaced_though_the_nearest_spare_has_no_room`.

## When every spare is short

The shard waited for the nearest, though another had room for its copy, since a report did not say how short a node is.
A learner whose copy has used up its room now says that it is out of room, which 0.3.0 can read too, and the leader turns to any spare that has not. Taking spares in turn was dropped unbuilt: it would end copies that advance.
`roost status` names such a spare, and one that is passed over for its time.

**Cost.** The leader forgets after five minutes, so a copy to a nearly full spare that takes longer is interrupted.

**Tests.** The last two stories of `full_disks.rs`, and `a_shard_names_the_spares_that_it_passes_over_for_their_time`.
