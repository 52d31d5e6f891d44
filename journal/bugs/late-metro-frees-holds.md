# A metro that started late freed holds as their hall moved

Report: `fix-clocks/late-metro-frees-holds`.

**Who found it.** A model tester of the change that made the cluster [keep its time](../kept-time.md).

**How it showed.** After a power cut of 40 s, one machine booted with the time at which it had stopped, and two came 5 s after the rest. The metro
stayed 40 s late. A 30 s hold made there went to another buyer within a second, once demand drew the hall to the other metro. The last release passes.

**Cause.** Three members took the earliest of their clocks after 2 s. A move carries due times as they are, to a metro that keeps its own time.

**Fix.** Members whose clocks disagree wait 30 s for more. And no object leaves a node whose time is behind the wall clocks, whether by an order,
by demand or at its birth. We first waited for members that were declared lost too, which three older stories caught.

**Tests.** In `stories/one_time.rs`, seen to fail without the fix: `members_whose_clocks_disagree_after_a_power_cut_wait_for_more` and `a_hall_stays_in_a_metro_whose_time_is_late_until_that_is_mended`.

**Cost, and what is left.** Such a shard serves up to 28 s later. If no further member comes, it still starts late, where the last release went by two clocks against one
(`known_bug_a_clock_that_is_slow_by_less_than_an_outage_makes_the_time_late`). See [the decision](../one-time.md). Members [now wait](../latest-time.md) for all that are not lost.
