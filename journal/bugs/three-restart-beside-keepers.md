# Three members that restart with fast clocks outvote two that stayed up

Report: `fix-clocks/three-restart-beside-keepers`.

**Who found it.** A model tester of the change that made the cluster [keep its time](../kept-time.md).

**How it showed.** Every clock was 31 days fast. Three nodes restarted while the other two were out of reach for 5 s. All carts were deleted and all holds freed.
The last release does so with no restart.

**Cause.** Nodes that start wait 2 s for a member that kept the time, and cannot tell one that is out of reach from one that is dead.

**Fix.** They [wait for every member](../latest-time.md) that is not declared lost. Logs also note how fast a node's clock was, so even a restart of all five does not
settle a dispute. The simulator excuses no start while two members keep the time, in reach or not.

**Tests.** `three_members_that_restart_with_fast_clocks_and_hear_no_other_do_not_set_the_time` in `stories/one_time.rs`, which failed before. In `stories/kept_time.rs`:
`members_whose_clocks_jump_while_they_are_down_wait_for_those_that_are_out_of_reach` and `a_restart_of_all_nodes_does_not_settle_a_dispute`.

**Cost, and what is left.** See [the decision](../latest-time.md).
