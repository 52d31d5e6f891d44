**Open.** Each restart begins the wait for a checkpoint anew, so freed space comes back late.

Covers `storage/restart-delays-space`. Found by the model tester of storage.

**How it shows.** 60 MB were deleted, and the nodes restarted 15 s and 32 s later. After 61 s four or five of five still held it all.

**Cause.** `Storage::open` makes a fresh schedule, so replayed changes wait another 18 to 42 s.

**A fix.** Checkpoint soon after a replay. In a crash loop on a [full disk](k27-full-disks.md), each checkpoint that is begun takes a log segment.

**Test.** `known_bug_a_restart_does_not_put_off_the_checkpoint_that_frees_space`.
