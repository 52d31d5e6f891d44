**Open.** Clocks that were put right at boot are corrected into slow ones. It now takes a reboot of every machine in reach, since [any clock that ran measures the outage](../measured-outages.md).

**Who found it.** A model tester of [the latest time](../latest-time.md), on real processes with shifted clocks. 8532b60 caused it: 22628a9 and d031bd6 pass.

**How it showed.** Two clocks are 20 s fast. After a power cut of 22 s both boot right, and a third boots with the time at which it stopped (twice), or a member is declared lost (once).
The time is 20 s late on all nodes. An overdue hold lasts 17 s more, and with five right clocks the time stays disputed and `roost move` fails, until `accept-time`.

**Cause.** A start subtracted each log's noted error whenever the outage was longer than that error less 10 s. So two mended clocks and two wrong ones made four wrong readings.

**The fix that we tried.** Errors are subtracted only if three clocks of a shard were fast. Fewer are outvoted anyway. A member that stayed up counts by the skew that it reports. An error of over a day is
always subtracted, or a third clock that joined two such during the outage would delete carts.

**Why it was undone.** It passed this script, but turned lateness into loss. A second model tester had three clocks an hour fast, and restarted all nodes, one of the three with an empty disk. Only two notes were left, so
the time jumped and every hold was freed (`empty-disk-ends-dispute`). So it did if a third clock joined two fast ones during an outage. No node can tell that from two mended clocks beside two slow ones, and being late deletes nothing.

**The second attempt.** Drop the correction only if *four* clocks agree and fewer than three logs noted an error. In the model that put the report's run on time, and broke none of the older tests. But it made run B below 20 s early, and an hour would do as well. We did not keep it.

**Why no fix exists.** Two clocks are 20 s fast as all nodes stop at time 0. At the start, four clocks read 22 s and one reads 2 s.

| | Run A | Run B |
|---|---|---|
| The outage | 22 s | 2 s |
| The two fast clocks | Were put right | Are still fast |
| Two others | Are right | Took the same wrong time server's time at boot |
| The fifth | Is 20 s slow | Is right |

Logs, clocks and messages are the same, so every rule is wrong in one run: late in A, or early in B, which frees holds. With a member lost, leave out the fifth. With three or more mended clocks, B needs no clock to change at all.
Only A is within the promise of two wrong clocks, so being late does break it. We still choose that, since it deletes nothing and raises the alert on disputes, where B would pass unseen.

Noting an error only during a dispute would survive the empty disk, but is early in B too, so we did not build it. A monotonic clock could measure an outage in which no machine rebooted, but not a power cut.

**Tests,** in the model. `two_mended_clocks_look_like_two_more_that_went_wrong_and_the_time_is_early_in_neither_run` plays both runs, and `clocks_that_were_put_right_during_an_outage_never_make_the_time_early` 250 seeds.
Expected to fail: `known_bug_two_mended_clocks_beside_a_slow_one_leave_the_time_right`, `known_bug_clocks_that_were_put_right_during_an_outage_do_not_count_as_wrong` and `known_bug_most_clocks_that_are_put_right_during_a_longer_outage_leave_the_time_right`.

## One mended clock beside two lost members

Seed 288 at `5e9e9564` met this. Two members were lost, every machine rebooted, and one of the three clocks that were left had been 14 s fast as its node stopped. All three were right at the start, and the time was 14 s late, and disputed.

**A third attempt.** Believe the only clock with a noted error if two others agree with it. We wrote it and threw it away unrun: three fast clocks, of which two have emptied disks, show just the same, and every hold would be freed.

**The simulator was wrong.** With members lost it excused a slow clock, but not a mended one, which counts as slow. It now excuses lateness up to that former error, and only if three of the shard's clocks are mended, slow or lost, and no running clock measured the outage. It excuses no early time.
Our first form excused any clock that had ever been fast once any node was lost, and a second model found that too wide.
`known_bug_one_mended_clock_beside_two_lost_members_leaves_the_time_right` keeps the case in sight.

The second form was still looser than the manual. It took the whole run for the outage, counted errors of 1 ms, trusted the error that the node had noted, and excused the largest. With any waiver in the map, it also excused every slow clock.
`late_starts.rs` now works the manual's rule out from what the simulator itself saw. The outage runs from the members' last sync, only an error of over 10 s that lasted until then counts, and the third-best clock of those that the start waits for decides.
