# Cancelling thousands of timers, or waking 10,000 watchers, holds up calls

**Open.** Covers K32 and K43, seen in the measurements of [the store](../store.md) and of [many watchers](../many-watchers.md).

**How it showed.** A turn that cancelled 20,000 timers held its node for 0.2 to 0.5 s. A turn may now touch 4,096, which may still outlast a short lease. Beside
10,000 watchers, neighbours' calls took 14 to 90 ms at p99 on a busy machine, against a target of 10.

**Cause.** Neither is established. Each cancelled timer probably looks for the next. Watchers are already woken in slices, and the load generator itself ran 4
to 16 ms late.

**Since.** A leader now [lengthens its promises](busy-leader-limps.md) after a long round, so only a first such turn should cost a lease. That was not tried with timers.
By reading, a cancelled timer looks for the next only if it was the first, and starts after its own row, so a turn's cost is linear in its timers.
K43 was run once more, with five nodes on two cores and a busy disk. Neighbours took 152 ms at p99 beside 10,000 watchers, and 120 ms beside ten, which settles nothing.

**A fix.** Profile both on a quiet machine first.

**Test.** None. Both show only as processor time, which the simulator does not charge for this work, and no count is known that stands for it. A test of wall
time would hold on some runs.
