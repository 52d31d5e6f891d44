# A disk that hung under reads alone was not noticed

Covers `storage/hung-read-no-failover`. Found by the model tester of storage.

**How it showed.** An object answered 503 for all of 25 s, while `/healthz` and `roost status` called its node healthy. One write to that node, whose syncs hung too, brought a failover in 2.1 s.

**Cause.** Only syncs and checkpoints were timed. A turn that waits in the store was taken for a slow handler, so the node kept its leases.

**Fix.** Each step of a read of the store is counted while it is open, in one of two groups (`reads.rs`). The node swaps them whenever the older is empty. If it cannot for 2 s, it stands aside as for a hung sync.
A step is one row, so a long scan is not taken for a hang.

**Set aside.** A start time for each thread needs a registry of threads and a clock read for each row. Counting only reads begun and ended cannot tell one stuck read among many quick ones.

**Cost,** not measured: two atomic operations for each stored row that is read. A thread that gets no CPU for 2 s in the middle of a row looks like a hung disk until it runs.

**Test.** `an_object_fails_over_when_its_disk_hangs_under_a_read`, which was expected to fail. Only one sector hangs in it, so that no stray write ends the wait.
Its objects are pinned. At first they were not, and the test began to hold once its set-up ran longer: the objects followed their caller, a move read the entry on the node's own thread, and that hang did cause a failover.
We first blamed a checkpoint that was not awaited.
