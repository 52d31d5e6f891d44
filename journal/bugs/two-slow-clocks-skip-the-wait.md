# Two slow clocks skip the wait for more clocks

**Open.** Report: `fix-core2/two-slow-clocks-skip-the-wait`. **d031bd6 does not have it.** 11ac737 has, so the second fix missed it.

**Who found it.** A model tester of the [second fix to the cluster's time](../one-time.md), on real processes with shifted clocks.

**How it showed.** After a power cut of 25 s, two machines boot with the time at which they stopped, beside one right clock. The other two boot 5 s later, and NTP then
puts every clock right. All five are 25 s late until `accept-time`, an overdue hold lasts 18 s more, and no object can move (2 of 2 runs). The block on moves came with the second fix. With one slow clock it passes.

**Cause.** `Walls::doubt` needs two later clocks. Of three with two equally slow only one is later, so the members wait `PATIENCE`, 2 s, and not the 30 s that the manual gives.

**A fix.** None was tried. If one later clock were enough for doubt, one fast clock would delay such a start by 30 s too.

**Test.** `known_bug_members_wait_for_more_clocks_after_a_power_cut_if_two_of_three_are_slow`, in `stories/known_bugs/late_time.rs`. It shows the bug on 40 of 40 seeds.
