# Shard threads in the simulator

## The problem

A node lends each shard that it leads to a runner, and the two talk by post. The simulator stepped the runner inside the node's own step, so that post was never late, and no story could
show what real threads would do. The design had named seven traps, and threads were to stay off until the simulator caught each.

## Options

| Option | Verdict |
|---|---|
| Real threads under `loom` or `shuttle` | Not tried. They explore locks, and our risks are in the order of whole steps, among five nodes |
| A runner's whole round as one event | It would miss a node that runs between a turn and its seal |
| **Each call of a runner may be an event** | A round is one event unless the hazard stops it, so calm runs stay quick |

A thread may also run between the node's taking of its inputs and its flush, and first after a pause. Three random stories in four have one to three threads a node.

## Should every story have threads?

We ran all 695 with two, once. 681 passed unchanged. Of the others:

| Stories | Cause |
|---|---|
| 1 | **A real bug.** A prompt push to a far session's region was planned when the call came, and made at the next flush if the object had no staged rows. On a thread the turn has not run by then, so the old rows went, and the session's read crossed the ocean: 109 ms in place of under 30. A prompt now waits for its runner to report on that mail |
| 1 | The check that members agree took a leader's index from its last report, and its rows from the present. It now asks the replica |
| 1 (the 300 seeds) | A runner spins between the node's taking a shard back and the parcel that says so. Real parcels are never that late, so the check for spinning now allows for one in the post |
| 2 | The check of a leader's time ran in the step before the runner's report that it had stepped down |
| 9 | Their figures or timings are those of one thread: eight charge for CPU, and one cuts a link at an exact moment |

So stories stay inline unless they ask for threads, and the random ones carry the weight.

## Each thread pays for its own work

With costs for the processor, a runner's round took a few microseconds whatever it did, and the driver was charged for the writes that its report told of. So a flood's steps grew to 2 s, and leases were lost
on nodes that real threads would have kept well. A runner now pays for its turns, in slices of 250 µs, and both ends pay for each parcel and report. The load is that of the busiest thread, as on real nodes.
A driver that steps a sleeping thread's runner itself is not modelled, and nor are followed entries on shard threads.

**That fault hid a real one.** Seed 6 of the flood through pauses and restarts had a gateway answer after 5.5 s. One guess blamed the long steps, and another a call that was held near its deadline. The second
was dropped, since the seed still failed with a remedy for it. A trace of that one call showed both: it was held with 198 ms left, and kept for 1.05 s. Nothing looked at a held call's deadline, so a real gateway could take 5.03 s,
and more on a slow clock. A call is now held only if its deadline allows the longest hold. With only the simulator mended, that story passed on its first 30 seeds, so the held call has a story of its own.

**Rushes.** No random story had drawn costs, so no window had closed for load in one. A rush makes a turn cost 2 or 4 ms, so that a few thousand calls fill a node, and runs the usual traffic, faults and checks.
It takes about 1.9 s of a core. Of 400, 138 had a shard handed over before their first fault. With the fix for the panic in the windows taken out, 6 of 60 fail.

## The traps

| Trap | Planted bug | What catches it |
|---|---|---|
| An old ack confirms a new read | `StaleFlushTime` | The history check, after a pause that stops every clock |
| Each thread must notice a pause | `RunnerMissesPause`, `LeaseFromBeforePause` | Two nodes hold one lease |
| Rows, index and proof are published together | `ProofApartFromRows`, `UncheckedPauseOfReader` | A snapshot is over 2 s old |
| A checkpoint must sum up every shard | `CheckpointWithoutRunners` | A start after a power cut fails an assertion |
| An entry and its record of attempts are sealed together | `SealBeforeOwners` | A write applies twice after a failover |
| A stuck thread must lose its shards | `UnrecalledLeader` | Its node's own clients never reach the new owner. The other members fail over even with the bug, since only the runner sends heartbeats |
| The watchdog takes a wait for a core for slowness | None: the simulator has no watchdog | Tests on real threads |

The bound on a runner's unread mail has no story, and nor does a driver that reads the clock before it takes its parcels.

**A wrong guess.** The first story for the stale read began with a write. It caught nothing, since the write's own sync posts a parcel with a fresh time. The second gave the stale value, and still passed:
the read began in the very nanosecond at which the other write ended, which the history check rightly takes as concurrent.
