# After `--fill-from`, objects waited for answers that had come long ago

A model tester found it, on real processes.

**How it showed.** An ask was under way at the earlier export, and was answered before the metro was lost. After the restore its asker stayed `closing` at its deadline.

**Cause.** The earlier file's asks were counted as open, though its messages are left out.

**Fix.** Its work is dropped before it is counted.

**Cost.** None.

**Test.** `work_that_is_left_out_does_not_count_as_the_files`.
