# A nearly full spare kept a dead member from being replaced

Found by a model tester of [the fix for full disks](set-aside-fills-disk.md), which caused it.

**How it showed.** The nearest spare had 1.4 GiB free, and the shards held a few kilobytes. After 123 s, 16 of 28 still had four copies, beside an empty spare. d031bd6 repairs in 14 s.

**Cause.** The spare dropped every piece but went on answering, and a leader keeps a learner that answers. Nor did the refusal look at the copy's size.

**Fix.** While a voter has failed, a leader passes over a node that has said within five minutes that it is short of room, as it does one that keeps crashing.
And a node takes half a checkpoint's worth of copies even into its last room: 64 MiB on a large disk.

The next tester found that the shard then chose the full node again, as the nearest, and kept it as a learner that failed `/healthz`. A shard with five good voters now passes over it too.

**What is left.** A report does not say how short a node is. If every spare is short, the shard waits for the nearest, though another may have room for its copy: `known_bug_a_shard_takes_the_spare_that_has_room_for_its_copy_though_all_are_short`.

**Cost.** Until `finish-upgrade` no node reports its room, so a larger copy to such a spare still waits, where it used to end the spare.

**Test.** `a_dead_member_is_replaced_though_the_nearest_spare_has_no_room`.
