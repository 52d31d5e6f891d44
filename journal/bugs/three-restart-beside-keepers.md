# Three members that restart with fast clocks outvote two that stayed up

Report: `fix-clocks/three-restart-beside-keepers`.

**Who found it.** A model tester of the change that made the cluster [keep its time](../kept-time.md).

**How it showed.** Every clock was 31 days fast. Three nodes restarted while the other two were out of reach for 5 s. All carts were deleted and all holds freed.
The last release does so with no restart.

**Cause.** Nodes that start wait 2 s for a member that kept the time, and cannot tell one that is out of reach from one that is dead.

**Fix.** **None: it is open.** The manual had promised that one member that stays up is enough, and now says two that are in reach. The simulator had excused
any start with three nodes that kept no time. It now excuses none while two members that kept it run on a sound network.

**Tests.** In `stories/one_time.rs`: `known_bug_three_members_that_restart_with_fast_clocks_and_hear_no_other_set_the_time`.

**Cost, and what is left.** It takes three wrong clocks. Logs could note a dispute as well as the time, so that a start knows its clock to be suspect. That was not tried. See [the decision](../one-time.md).
