# A start deleted the newest tables, and only then set the data aside

Covers K4 and `storage/k4-older-manifest`. A model's close reading found it, and the model tester of storage showed it on real processes.

**How it showed.** With a manifest of one checkpoint earlier, `set-aside/` lacked the only table that held an acknowledged write.

**Cause.** Opening the store deleted unlisted tables as the remains of a crash. Only the log's replay, which came later and in another crate, could tell that the manifest was old.

**Fix.** `disk::open` now takes the replay as an argument. It reads the labels, the log and the store, lets the core replay them, and only then deletes, marks or labels
anything. That also left one path for damage, where the node had a second one that condemned the disk and opened it again.

**Test.** `tables_that_an_older_manifest_lacks_are_set_aside_with_the_rest`.

**With no frame after the gap,** the folder looked like any older copy, and its unlisted tables were still deleted. A start now reads their summaries. If one covers records beyond the log's end, it keeps those tables in `set-aside-tables-N/`.
We did not call that damage. A checkpoint may cover records that are not yet synced, so a crash can leave the same, and the rest of the folder is a copy that its shards may need.
No command merges such tables back. The test is `unlisted_tables_are_kept_if_the_log_no_longer_has_their_writes`.

**Cost.** A start reads the log once more for each unlisted summary that is newer than the store's own.
