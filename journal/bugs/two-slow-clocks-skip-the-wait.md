# Two slow clocks skip the wait for more clocks

Report: `fix-core2/two-slow-clocks-skip-the-wait`. **d031bd6 does not have it.** 11ac737 has, so the second fix missed it.

**Who found it.** A model tester of the [second fix to the cluster's time](../one-time.md), on real processes with shifted clocks.

**How it showed.** After a power cut of 25 s, two machines boot with the time at which they stopped, beside one right clock. The other two boot 5 s later, and NTP then
puts every clock right. All five are 25 s late until `accept-time`, an overdue hold lasts 18 s more, and no object can move (2 of 2 runs). The block on moves came with the second fix. With one slow clock it passes.

**Cause.** `Walls::doubt` needs two later clocks. Of three with two equally slow only one is later, so the members wait `PATIENCE`, 2 s, and not the 30 s that the manual gives.

**Fix.** There is no doubt to judge any more: members that kept no time [wait for every member](../latest-time.md) that is not lost. The shard could not serve without them anyway.

**Test.** `members_wait_for_more_clocks_after_a_power_cut_if_two_of_three_are_slow`, in `stories/paused_machines.rs`, which failed on 40 of 40 seeds before.

**Cost, and what is left.** See [the decision](../latest-time.md).
