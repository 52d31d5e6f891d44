# Before `finish-upgrade`, a node that joined while the store was away left a gap

A model noted it as what [the first fix](backup-has-gaps.md#a-new-shard) left open. With several stores the gap was not even counted.

**Cause.** The row that says where a new shard's log begins waited for wire 7, only because it is new.

**Fix.** It no longer waits. By its source, 0.3.0 reads that space only by key, so it never meets the row. If it leads the shard, it may leave the row behind, which does no harm: the row counts only while it names the last entry that was shipped.

**What stays.** If a leader of 0.3.0 is the first to ship such a shard, it leaves the gap, as that release always did.

**Cost.** None.

**Test.** The story `nor_does_one_that_joins_before_the_upgrade_is_finished`.
