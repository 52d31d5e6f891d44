# Two slow clocks of four set the time back after a power cut

Report: `time-leads/k10-two-slow-clocks` (K10). Its other half, in which the two slow machines were paused, was [fixed later](expired-token-still-revives.md).

**Who found it.** Seeds 3396 and 770016366, after which the promise was narrowed. The model tester of time leads showed the harm on real processes.

**How it showed.** Four nodes returned, two of them an hour slow. A token that had been refused before the cut wrote through all four, and an
overdue hold lasted 11 s more.

**Cause.** An even split took the earlier time, and nodes remembered nothing of the time from before their start.

**Fix.** [Logs note the time](../kept-time.md#what-the-logs-prove). If no peer has kept it, it never starts below them, and clocks far behind them have no say, so
this case now gets the true time. The same mistake ran the other way: of three members that returned, two fast clocks outvoted the right one and
deleted carts. The time is now only what three clocks have reached.

**What we tried.** A floor alone would have left the time late by the outage. We first ignored a paused peer that is behind the logs only if no other
peer kept the time; a unit test showed that it then dragged down the nodes that heard both.

**Tests.** In `stories/kept_time.rs`, each seen to fail on the old core: `two_clocks_that_are_behind_the_logs_have_no_say_however_few_members_return`,
`with_every_clock_slow_the_time_goes_on_from_where_the_logs_end` and `two_fast_clocks_do_not_outvote_the_one_other_member_that_returns`.

**Cost, and what is left.** See the decision. In an upgraded cluster the notes wait for `finish-upgrade`. A clock that is slow by less than the outage
can still make the time late if members are lost, as `known_bug_a_clock_that_is_slow_by_less_than_an_outage_makes_the_time_late` shows. Two such clocks
[skipped the wait for more](two-slow-clocks-skip-the-wait.md).
