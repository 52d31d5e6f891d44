# One hung folder stopped the backup to every other store

Found by a model tester of disks and the continuous backup.

**How it showed.** London's store hung as a dead network mount does. Within seconds, New York's nodes stopped shipping to their own.

**Cause.** Retention opens every store, and opening a folder made blocking calls on the node's one backup thread.

**Fix.** Opening touches nothing. Each call to a folder has a thread of its own, with at most 16 for one path in a process. Retention gives another store 10 s to answer, so a shard still takes its bases.

**Rejected.** The runtime's pool with a timeout: each try would keep one of its 16 threads for good.

**Cost.** A thread is started for each call. A hung folder keeps up to 16.

**Test.** `a_folder_that_hangs_holds_up_no_other` covers the threads. Only the tester's FUSE mount showed the blocking open.
