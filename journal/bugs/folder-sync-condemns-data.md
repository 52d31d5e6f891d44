# One start on a file system that cannot sync a folder condemned intact data

Found by a model tester of operations, with a preloaded library in place of such a file system. At the next start all five nodes set their data aside.

**Cause.** Such a file system answers `EINVAL`, which Rust calls invalid input, and that counted as damage.

**Fix.** `EINVAL` from the kernel is never damage. If damage should ever cause it, the node stops and keeps its data, which is the safer mistake.

**Test.** `a_file_system_that_cannot_sync_a_folder_is_not_damaged`, which syncs `/proc`. The tester's script was not run again.
