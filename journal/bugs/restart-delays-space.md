# Each restart began the wait for a checkpoint anew

Covers `storage/restart-delays-space`. Found by the model tester of storage.

**How it showed.** 60 MB were deleted, and the nodes restarted 15 s and 32 s later. After 61 s four or five of five still held it all.

**Cause.** `Storage::open` made a fresh schedule, so replayed changes waited another 18 to 42 s.

**Fix.** They wait an eighth of that. Not at once, since the members of a shard often start together, and have elections to hold first.

**Cost.** One earlier checkpoint after a start. A node that is restarted every few seconds still writes none.

**Test.** `a_restart_does_not_put_off_the_checkpoint_that_frees_space`, which was expected to fail.
