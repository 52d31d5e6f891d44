# The empty shards of a node that had not started blocked a fence

Found by a model tester of the fix that brought [checked fences](../fences.md).

**How it showed.** A node was added and not started. Two neighbours got new disks, one at a time, and later a third died. It could be neither removed nor declared lost, and the added node could not join.

**Cause.** A shard is founded by a recovery, which refuses if three members are fenced or emptied. An unfounded shard has no leader to refill a disk, so its losses add up for ever. The check
was right that the fence would end the shard. The recovery was wrong that anything could have been lost.

**Fix.** Every unfenced founder syncs the first entry before anything commits. So a candidate whose log is intact and empty counts only the fenced, while its map says that the shard's node is joining.
The check does the same, and needs one such founder to answer.

All unfenced voters must still vote, and none does for a shorter log. So founding a shard a second time takes five bad disks, one of them with an old folder. This is by argument:
the model of recoveries has no joining nodes.

| Set aside by reasoning | Why |
|---|---|
| Change only the check | The fence would pass, and leave a node that can neither join nor be removed. |
| Ask for no *committed* entry, so that an interrupted founding goes on | A founder may hold the first entry without knowing that it committed. Three emptied disks could then lose writes silently. |

**Tests.** `emptied_founders_of_a_node_that_has_yet_to_start_block_neither_a_fence_nor_its_joining` and `emptied_founders_are_no_loss_while_an_intact_one_shows_that_nothing_was_logged`.

**Left.** Such a node must still be started before it can be removed: `known_bug_a_cluster_is_healthy_after_removing_a_node_that_never_started`. A founding that is interrupted, with three founders emptied or
fenced, does not resume. `known_bug_a_node_joins_though_it_crashes_while_founding_its_shards_on_emptied_neighbours` shows that.

**Cost.** None known. Nothing was timed.
