# `on_leave` ran for an attendee who was still connected

**Who found it.** The check `stayed` of the outside checker, in one of five runs on 329922e4. The command was `run.py chaos --world split --works --sessions 12 --lend --power --spans moody --seconds 45`, and its seed was 791733.

| Seconds | One object, and one attendee |
|---|---|
| 19.0 | It attends at gateway `b1` |
| 19.9 and 20.4 | The object is put back, and then deleted |
| 23.0 and 25.7 | It attends at `a3` and `b2` too, and both are answered and called current |
| 27.3 to 30.3 | `a3`, `b2` and `a1` are paused, for up to 2.2 s each. A partition is ordered at 29.5 |
| 28.9 | Its connection to `b1` closes |
| **29.9** | **`on_leave` runs** |
| To 41.0 | `a3` goes on calling its connection current |

So the object acted as if `b1` had its only connection. Our first guess was that the later gateways' joins were not stored. A model tester then showed it with no fault, in 10 rounds of 10: attend at two gateways, delete the object, and open and close a tab at a third.

**Cause.** A delete erases the visits, which are ordinary rows, and a gateway learns that only at its next renewal. Until then the object takes a third gateway's visit for the last. A put-back to a time before the join forgets visits in the same way.

**Fix.** A delete or a put-back of an object with leases writes a row that outlasts both. Nobody leaves until 15 s have passed, by when each forgotten lease would have lapsed anyway. [The design](../schedules-and-visits-outlast-data.md) has the other options.

**What it costs.** A true `on_leave` in those 15 s waits for their end. Each delete has one more read. An owner on 0.5.0 neither writes nor heeds the row.

**Tests.** `nobody_leaves_a_deleted_or_put_back_object_before_their_other_gateways_can_enter_them_again`, and for a `World`, `a_visitor_whom_a_delete_has_erased_does_not_leave_with_another_connection`.
