**Open.** A disk that hangs under reads alone is not noticed.

Covers `storage/hung-read-no-failover`. Found by the model tester of storage.

**How it shows.** An object answered 503 for all of 25 s, while `/healthz` and `roost status` called its node healthy. One write to that node, whose syncs hung too, brought a failover in 2.1 s.

**Cause.** Only syncs and checkpoints are timed. A turn that waits in the store is taken for a slow handler, so the node keeps its leases.

**A fix.** Time reads as syncs are timed.

**Test.** `known_bug_an_object_fails_over_when_its_disk_hangs_under_a_read`. Only one sector hangs in it, so that no stray write ends the wait.
Its objects are pinned. At first they were not, and the test began to hold once its set-up ran longer: the objects followed their caller, a move read the entry on the node's own thread, and that hang did cause a failover.
We first blamed a checkpoint that was not awaited.
