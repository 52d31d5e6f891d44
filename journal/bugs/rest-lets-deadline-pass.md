# A resting object's deadline passes the work that would have met it

**Still open.** A model tester showed it for [rests on full disks](timers-fill-disks.md), which were undone. A story then showed it for the rests that remain.

**How it shows.** An order's timer sends a message that has no room, so the order rests. Its next steps wait, and its deadline falls due meanwhile. When it wakes, the deadline runs ahead of the step that would have booked it.

**Cause.** A rest holds back all of an object's own work: its timers, its effects and their callbacks. The time runs on. A timer that a late step sets is then due after the deadline, and a callback lets every due timer go first.
An outage of the shard does the same, but a rest needs only a backlog of effects, a swamped receiver, or a shard that is full of mail for a lost metro. 0.3.0 has the first two.

| Option, untried | Against it |
|---|---|
| Let a callback end the rest | A timer that starts effects would multiply them again. It mends no chain of timers |
| Rest only an object whose timers have added to the backlog several times | Many objects that each add a little are no longer slowed. It spares an order, and is the one to try |

**Test.** `known_bug_an_order_meets_its_deadline_though_its_reminder_has_no_room`.
