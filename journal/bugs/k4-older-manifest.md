# A start deleted the newest tables, and only then set the data aside

Covers K4 and `storage/k4-older-manifest`. A model's close reading found it, and the model tester of storage showed it on real processes.

**How it showed.** With a manifest of one checkpoint earlier, `set-aside/` lacked the only table that held an acknowledged write.

**Cause.** Opening the store deleted unlisted tables as the remains of a crash. Only the log's replay, which came later and in another crate, could tell that the manifest was old.

**Fix.** `disk::open` now takes the replay as an argument. It reads the labels, the log and the store, lets the core replay them, and only then deletes, marks or labels
anything. That also left one path for damage, where the node had a second one that condemned the disk and opened it again.

**Test.** `tables_that_an_older_manifest_lacks_are_set_aside_with_the_rest`.

**What is left.** If no frame follows the gap, the folder is an older copy like any other, and its unlisted tables are deleted.

**Cost.** None.
