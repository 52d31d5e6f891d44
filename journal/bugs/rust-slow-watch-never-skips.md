# A slow Rust watcher fell ever further behind

Covers `clients/rust-slow-watch-never-skips`. Found by the model tester of the clients.

**How it showed.** A loop that took two updates a second of fifteen was 24.7 s out of date after 29 s.

**Cause.** The stream was read only inside `next`, and the node merges updates only once 2 MiB of them wait.

**Fix.** A task always drains the stream into a mailbox that keeps the newest answer. An error that ends the watch is the task's result, so nothing can overwrite it.
Draining inside `next` would be smaller, but cannot know that it has reached the end of the backlog, and notices no stall while the loop is busy.

**Test.** `a_slow_watcher_skips_to_the_newest` and `a_watch_that_nobody_reads_still_resumes`, which failed before. Two older tests expected every buffered
version in turn, or no reconnection between two calls of `next`. They were rewritten to check the same order of versions.

**Cost.** A task for each watch, and a second pass over each update to find its version. A watch that nobody reads now takes all its updates. Not measured.
