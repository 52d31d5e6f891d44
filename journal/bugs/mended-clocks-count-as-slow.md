**Open.** Clocks that were put right at boot are corrected into slow ones.

**Who found it.** A model tester of [the latest time](../latest-time.md), on real processes with shifted clocks. 8532b60 caused it: 22628a9 and d031bd6 pass.

**How it showed.** Two clocks are 20 s fast. After a power cut of 22 s both boot right, and a third boots with the time at which it stopped (twice), or a member is declared lost (once).
The time is 20 s late on all nodes. An overdue hold lasts 17 s more, and with five right clocks the time stays disputed and `roost move` fails, until `accept-time`.

**Cause.** A start subtracted each log's noted error whenever the outage was longer than that error less 10 s. So two mended clocks and two wrong ones made four wrong readings.

**The fix that we tried.** Errors are subtracted only if three clocks of a shard were fast. Fewer are outvoted anyway. A member that stayed up counts by the skew that it reports. An error of over a day is
always subtracted, or a third clock that joined two such during the outage would delete carts.

**Why it was undone.** It passed this script, but turned lateness into loss. A second model tester had three clocks an hour fast, and restarted all nodes, one of the three with an empty disk. Only two notes were left, so
the time jumped and every hold was freed (`empty-disk-ends-dispute`). So it did if a third clock joined two fast ones during an outage. No node can tell that from two mended clocks beside two slow ones, and being late deletes nothing.

With three or more mended clocks no fix exists: an outage of 22 s looks just like one of 2 s with clocks that are still 20 s fast.

**Tests.** `known_bug_clocks_that_were_put_right_during_an_outage_do_not_count_as_wrong` and `known_bug_most_clocks_that_are_put_right_during_a_longer_outage_leave_the_time_right`, in the model.
