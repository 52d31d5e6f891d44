# `roost changes --store` succeeded while it was stale

Covers `connectors/feed-from-store-succeeds-when-stale`. Found by the model tester of connectors.

**How it showed.** 40 s after an acknowledged write, with a metro dead, it gave no line and exited 0.

**Cause.** It took the first shard with no further file for the end of the backup.

**Options.** Comparing shards' ends misses a backup that has stopped altogether. Comparing the end with the reader's clock trusts that clock.

**Fix.** The feed must pass the store's end twice. A shard's first new shipment may have been on its way when the command began, but its second was taken later. Otherwise it fails with `missing-writes`.

**Test.** `a_feed_from_the_store_alone_has_the_last_write_or_fails`.

**Cost.** A run takes about 8 s more, and 30 s more on a stopped backup. A shipment of many files, as after an outage of the store, can pass for two.
