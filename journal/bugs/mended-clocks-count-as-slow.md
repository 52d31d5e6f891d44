# Clocks that were put right at boot are corrected into slow ones

**Who found it.** A model tester of [the latest time](../latest-time.md), on real processes with shifted clocks. 8532b60 caused it: 22628a9 and d031bd6 pass.

**How it showed.** Two clocks are 20 s fast. After a power cut of 22 s both boot right, and a third boots with the time at which it stopped (twice), or a member is declared lost (once).
The time is 20 s late on all nodes. An overdue hold lasts 17 s more, and with five right clocks the time stays disputed and `roost move` fails, until `accept-time`.

**Cause.** A start subtracted each log's noted error whenever the outage was longer than that error less 10 s. So two mended clocks and two wrong ones made four wrong readings.

**Fix.** Errors are subtracted only if three clocks of a shard were fast. Fewer are outvoted anyway. A member that stayed up counts by the skew that it reports. An error of over a day is
always subtracted, or a third clock that joined two such during the outage would delete carts.

**Test.** `clocks_that_were_put_right_during_an_outage_do_not_count_as_wrong`, in the model, which failed at seed 0. In its bursts only the same two clocks were ever wrong, and outages were short.

**Cost.** If two clocks were fast by up to a day and a third joins them while all are down, the time now follows them and frees holds. No node can tell that from two mended clocks beside two slow ones.

**Still open.** If three or more were fast, and are put right during an outage that is longer than their error less 10 s, the time is late by the error until `accept-time`. So it may be
with two that were over a day fast, beside a slow clock or a lost member. An outage of 22 s with mended clocks looks just like one of 2 s with clocks that are still 20 s fast, and being late deletes nothing.
`known_bug_most_clocks_that_are_put_right_during_a_longer_outage_leave_the_time_right` shows it.
