# Two paused machines take the right members' time back

Reports: `fix-core2/two-paused-free-holds` and `fix-core2/two-paused-drag-time-back`.

**Who found it.** A model tester of the [second fix to the cluster's time](../one-time.md), on real processes with shifted clocks.

**How it showed.** Two of a shard's machines are paused with all their clocks stopped, and resume with their wall clocks behind. Another member is down.
The members that ran on, with right clocks, step back to the paused ones' time.

| Case | Result | d031bd6 |
|---|---|---|
| Two metros, a pause of 8 s, a third member crashes 2.5 s before its end | Demand moves the hall, and a hold of 8 s goes to another buyer after 0.4 s (2 of 2 runs). | Has it too. |
| One metro, one member down, 8 s | All are 8 s late, and a hold lasts 8 s longer (2 of 2). | Passed its one run, but has the race in two metros. |
| One metro, two down, 20 s | All are 20 s late, and the time is disputed with all five up, until `accept-time` (2 of 2). | Was late too, but mended itself once the others returned. |

With the same wrong wall clocks and monotonic clocks that run on, all three pass.

**Cause.** In `keep_time`, the rule that two paused peers do not outvote a time applies only above `MAX_STEERING_MS`, and needs `walls.second`. Otherwise
`overrule(.., 2)` steps a right node back, and `is_closer` is a tie. With the clocks two against two `lag_ms` is 0, so `is_late` is false and objects may leave.

**Fix.** [The latest time wins](../latest-time.md). Peers alone take no node back, and the paused ones catch up with one member that ran on.

**Tests.** In `stories/paused_machines.rs`: `a_hold_lasts_its_time_when_its_hall_moves_after_two_machines_were_paused` and
`a_hold_lapses_on_time_if_two_members_ran_on_while_two_were_paused`, which failed on 40 of 40 seeds before. The model has the case with two down.

**Cost, and what is left.** See [the decision](../latest-time.md).
