# A put-back spoilt the count of those present

**Who found it.** A model tester, on real processes, as three bugs in the one function that ends restored leases.

| How it showed | Cause | Fix |
|---|---|---|
| `on_leave` ran for all the users of one gateway, 18 of 18 | The backup's overdue timer gave every lease 15 s more, and then ended its own all the same | That ringing does nothing else |
| After a second put-back with `--timers now`, a user stayed for good | Visits whose lease had gone hung on a timer alone, and so did visitors with no visits | The timers are worked out from the visits and the visitors, not from the leases |
| A deleted object came back as its last attendee left, 10 of 10 | The receipt of a restore outlasts a delete and the cell that copies it does not, so a late call wrote the cell | It is written only with a lease, or if there are some to end |

A crowd's visitors may be more than one turn can read, so a timer looks through 64 at a time. It is a `Leave` with one more field, since 0.5.0 could not read a new step.

**What it costs.** After a restore, one turn for each 64 visitors.

**Tests.** In the simulator's `presence/mod.rs`: `a_lease_that_is_overdue_in_the_backup_lasts_until_its_gateway_can_enter_again`, `those_who_had_only_a_timer_left_leave_after_a_put_back_that_brings_no_timers` and `a_gateways_late_calls_bring_back_no_deleted_object_that_was_once_restored`.
