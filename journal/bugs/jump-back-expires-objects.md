# Clocks that went back and were put right freed every seat and deleted carts

Reports: `time-leads/jump-back-expires-objects`, `time-leads/two-slow-clocks-expire-objects`, and seed 1270017100 at d031bd6.

**Who found it.** The model tester of time leads, on real processes, after the model tester of the simulator had traced the seed.

**How it showed.** Three clocks went back an hour for 8 s. Once they were right, another buyer took every seat that was held for ten
minutes. After 40 days back, every cart was gone. Two slow clocks after a power cut did the same. In the seed, clocks that stepped to
and fro by 2.3 s took a hall 7.9 s ahead. The lead about a checkout's lock was the same bug: in a story, the lock lapsed during the
payment, and the order was refunded.

**Cause.** The cluster's time followed the clocks back, so every object was ahead. Such an object's time is a function of the cluster's.
When that stepped forward again, nine tenths of the step were added to the lead, as if the time had passed.

**Fix.** The time [follows no jump](../kept-time.md), and does not start below its logs, so no object gets ahead. An operator can still
accept a jump back and then undo it. For that, a shard notes where the time last leapt to, and an object that was ahead before then runs on from
its last write.

**What we tried.** We looked for a formula that needs no note, and there is none: to a sleeping object a step and a long sleep are the same.
Restarting every lead at each election needs none either, but would delay timers at each failover. Our first story for the seed passed on the
old code. The lead ratchets only if a write fixes the object's time between the steps; with that, a 20 s hold lapsed 9.4 s early.

**Tests.** In `stories/kept_time.rs`, each seen to fail on the old core: `clocks_that_go_back_and_are_put_right_free_no_seat_and_delete_no_cart`,
`..._do_not_end_a_checkouts_lock`, `two_slow_clocks_after_a_power_cut_lose_nothing_when_they_are_put_right` and
`clocks_that_step_to_and_fro_take_no_object_further_than_they_ever_went`. For the note, `a_jump_back_that_was_accepted_by_mistake_is_undone_with_no_loss`.
On real processes, `checkout/clock_jumps.rs`.

**Cost.** See the decision. After a jump forward, the timers of an object that is still ahead are late by the time since its last write.

**A restart as the leap.** An operator who accepted a false jump back, and then restarted all nodes with right clocks, still met the old effect, since that looks like an
outage. Now any start over 10 s after the node's log ends is noted as a leap (`a_jump_back_that_is_undone_by_a_restart_of_all_nodes_frees_no_seat`). That needs the
log's notes, so it waits for `finish-upgrade`.
