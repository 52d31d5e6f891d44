# A shard that returned to an earlier store counted a gap

Found by a model tester of the operator's tools: `--also` and then `--alone` raised the alert, though every time could be restored.

**Cause.** The leader found its old base there, and not the log that had gone to the other store.

**Fix.** A leader's first review counts no gap if the stores may have changed since that base. `backup status` reads all stores, and still shows a real one.

**Test.** `shards_change_stores_without_a_gap_and_their_old_files_expire` now checks the count.
