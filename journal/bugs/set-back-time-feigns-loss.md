# After the time was set back, a sound export was said to lack writes

Found by a model tester of the operator's tools, in two runs of two.

**How it showed.** After `accept-time` an hour forward and back, the import of `latest` asked for `--accept-loss`, and `--partial` failed.

**Cause.** The last entry of any shard was taken from all runs, and the earlier run had the later times.

**Fix.** Only the last run counts. It costs nothing.

**Test.** `the_backup_follows_the_time_when_it_is_set_back`.
