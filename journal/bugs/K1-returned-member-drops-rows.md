# A repair began by destroying a whole copy

Covers K1, `replication/K1-returned-member-drops-rows` and `replication/pause-during-repair-costs-a-copy`. Listed by a model's reading, and shown by the model tester of replication.

**How it showed.** While one member was overdue, another paused and made way for a stand-in. It dropped its rows as it resumed, and one more loss left two whole copies and stopped the shard.

**Cause.** A membership has one learner. The member that made way holds that place, and the repair of a failed voter took it.

**Fix.** No repair takes the place until the member is back or its stand-in is whole, unless both have failed.

**Not done.** Giving the place up after the member's 10 s would do for the scripts. But a member that returned at 11 s would still drop the only rows of its site, so the test waits 13 s too.

**What went wrong.** Two stories relied on a repair beside a stand-in. They now retire the member that made way, which is the way left to get one. Retiring it two seconds later failed: the incoming member had dropped its
part of a copy by then.

**Test.** `a_member_that_made_way_keeps_its_rows_though_another_is_overdue`.

**Cost.** The two copies after the loss of a site and a machine now run in turn. They shared one pace before, so the total should be the same. Not timed.
