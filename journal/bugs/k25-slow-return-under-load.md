**Open.** A copy from a node that is starved of CPU takes several times as long.

Covers K25. Found by the `rejoin` drill.

**How it showed.** A follower paused for 12 s under 50,000 writes/s. It was back after 41 to 49 s on a quiet machine, and after 184 s in one run on [a starved one](../copier.md). The drill's limit was raised from 45 s to 120.

**Measured.** Five real processes ran `roost bench hot-object --rate 50000 --fresh-keys`, on a machine of 32 cores with a load average of 82. After 40 s a follower was started with an empty disk, and again once the load had ended. Each ran once.

| The leader | Its batches a second | The follower was back after |
|---|---|---|
| Under load, at 5,800 turns a second | 21 | 16.6 s |
| Idle, with about 500,000 joins to copy | 260 | 3.4 s |

No copy began twice or was resumed, and no writer was slowed. A pause of 12 s did not show it: at that rate the log still reached back, and the follower needed no copy.

**Cause.** A copy sends only at the end of a batch, and keeps at most 4 ms of unused budget. So it gets about six pages a batch, and its pace falls once batches take longer than that. At 21 batches a second that works out at 4 MiB/s, of 32.
[Lost bookings](stand-in-death-swaps-learner.md) were a wrong guess. That this also caused the 184 s is inferred, since nobody counted that run's batches.

**Not fixed.** Nothing is lost or stuck: the copy ends, and the other members serve. Letting the budget grow with the batch would restore the pace, but would take the time from requests on a node that is already overloaded, and also for moves and snapshots.
That trade needs measurements on a quiet machine, and was not tried.

**Test.** `known_bug_a_copy_keeps_half_of_its_pace_however_long_a_batch_takes`.
