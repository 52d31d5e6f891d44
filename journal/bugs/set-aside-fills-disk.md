**Open.** Damage on a disk that is over half full leaves its node unable to start.

Covers `storage/set-aside-fills-disk`. Found by the model tester of storage.

**How it shows.** After one flipped bit on a disk that was 55% full, the node exited with 74 at each of 45 starts. `roost status` never said that `set-aside/` could go. At 27% it caught up at once.

**Cause.** The old data stays on the same disk, and is released only once every shard has five copies, for which there is no room.

**A fix.** Release it once its shards commit without it, and let a copy wait for room. A node must never delete it by itself.

**Test.** `known_bug_data_that_was_set_aside_is_released_on_a_disk_that_is_over_half_full`.
