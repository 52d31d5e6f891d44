# One paused machine sets the time, though a member with a right clock ran on

Report: `fix-core2/one-paused-beats-a-right-keeper`. **d031bd6 does not have it** (0 of 6 runs). 11ac737 has, so the second fix missed it.

**Who found it.** A model tester of the [second fix to the cluster's time](../one-time.md), on real processes with shifted clocks.

**How it showed.** Three members are down. One of the other two is paused with all its clocks stopped, and its wall clock stays behind, which is the only wrong one.
One member returns 3 s before the last two. All five are then late by the pause, and a hold lasts that much longer: in 4 of 6 runs with a pause of 8 s, and 2 of 4 with 30 s.
At 30 s the time is disputed until an operator acts, and no object moves. It passes if the monotonic clock runs on.

**Cause.** It was read, not traced. Of two keepers that differ, `find_time` takes the earlier (`overrule(0, &times, 1)`), against the node's own wall clock and the other keeper.
Those two then outvote the right keeper in `keep_time`, whose guard needs over 10 s and a reading of three clocks.

**Fix.** [The latest time wins](../latest-time.md). A node that starts also waits for a second keeper, unless three wall clocks bear the first one out. The fear of late messages was
groundless: a reading's earlier bound is never ahead of its clock.

**Test.** `a_hold_lapses_on_time_if_one_member_ran_on_while_one_was_paused`, in `stories/paused_machines.rs`, which failed on 40 of 40 seeds before.

**Cost, and what is left.** See [the decision](../latest-time.md).
