# The only clock that ran has the wrong time

**Open.** A model tester of [measured outages](../measured-outages.md) found both cases.

**It is behind.** A node's process is down during an accepted jump forward. Every other machine in reach then reboots. The logs refute that node's time, but since it has one the wall clocks are not asked, and the outage counts as nothing.
With right clocks, real nodes were 15.5 s late after an outage of 15 s. The time is then disputed, and `roost accept-time` mends it.

Going by the wall clocks would be right here. But that node looks just like one that was paused, beside clocks that jumped during a short outage, and following those frees seats. So it was left.

**It is ahead.** One metro's time has followed a jump, and the clocks are still fast. The only other metro reboots, and takes that time, which its own clocks bear out. Its holds lapse. A long outage beside a metro that is right gives the same readings.

**Tests.** `known_bug_a_process_that_missed_a_jump_forward_does_not_keep_a_power_cut_from_counting` and `known_bug_a_metro_that_reboots_with_fast_clocks_does_not_follow_the_only_other_one_ahead`.
