# A resting object's deadline passes the work that would have met it

**Fixed** by [closing, and rests that go by an object's own outputs](../closing.md). The rest of this is the first, partial fix. A model tester showed it for [rests on full disks](timers-fill-disks.md), which were undone, and then with no fault, on 0.3.0 too. Beside a busy receiver, 15 orders of 15 were erased.

**How it shows.** An order's timer sends a message that has no room, so the order rests. Its next steps wait, and its deadline falls due meanwhile. When it wakes, the deadline runs ahead of the step that would have booked it.

**Cause.** A rest holds back all of an object's own work: its timers, its effects and their callbacks. The time runs on. A timer that a late step sets is then due after the deadline, and a callback lets every due timer go first.
An outage of the shard does the same, but a rest needs only a backlog of effects, a swamped receiver, or a shard that is full of mail for a lost metro. 0.3.0 has the first two.

| Option | Against it |
|---|---|
| Let a callback end the rest | A timer that starts effects would multiply them again. It mends no chain of timers |
| Let a callback wait only for timers that were due when it came | It could then see a hold that has lapsed, and it mends no chain either |
| **Rest only an object that has added over eight items to the backlog** | Built. An object that adds more can still miss its deadline. A thousand objects then passed twice the limit on effects, so near that every one rests at once |

**Cost.** A backlog can grow by eight more items for each object with timers, and a leader remembers each such object while it lasts.

**Tests.** `an_order_meets_its_deadline_though_its_reminder_has_no_room` failed before. The `known_bug_` story after it shows what is left.

**A gap.** A second model tester saw the first case hold. But one message to a busy object and eight to idle ones, in one turn, still lost 15 orders of 15. Only those for the backlog should count.
