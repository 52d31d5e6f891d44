# A second restart settles a dispute

**Who found it.** A model tester of [the latest time](../latest-time.md), on real processes with shifted clocks. It is a hole in 8532b60. d031bd6 follows the jump with no restart at all.

**How it showed.** All wall clocks jump 31 days, and the time is disputed. All nodes restart, the fifth 1 s after the others, and are killed or stopped again within a second of
finding the time. At the next start 5 of 5 carts are deleted and 5 of 5 ten-minute holds are freed (3 times). With 3 s between the restarts nothing is lost.

**Cause.** A node notes that its clock is fast only by as much as was confirmed, and that figure began at 0 in each run. Nodes that find the time together have heard no keeper, so
their first note said that the clock was right, and was synced at once as a correction. The true note then waited a second, since the gap between notes was tested before urgency.

**Fix.** The figure starts from the log's note, and a correction is written at once.

**Test.** `no_run_of_restarts_settles_a_dispute`, in the model, which failed at seed 7. The model's bursts had seldom stopped all five nodes twice. The order of the two tests in `timekeeping.rs` has no test of its own.

**Cost.** A clock that keeps jumping by over 10 s costs a sync each time, no longer one a second at most. Not measured.
