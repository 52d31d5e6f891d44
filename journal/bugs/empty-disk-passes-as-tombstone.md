# A shard recovered with three empty disks

Covers `replication/empty-disk-passes-as-tombstone`. Found by the model tester of replication.

**How it showed.** Three members returned empty, and a replaced member returned too. Half of the shards served again without acknowledged writes.

**Cause.** The stale member told an empty one that it was no member. That became a tombstone, and only a member with nothing at all counted as emptied. Part of a copy hid the loss in the same way.

**Fix.** A tombstone counts as emptied, and a mark in the log keeps a member so from its first copy until it is confirmed. The mark waits for `finish-upgrade` to be stored.

**Not done.** The report proposed that an empty member take no tombstone. That leaves the partial copy. [The rule](../recovery-rule.md) has the other options.

**Tests.** `an_empty_disk_still_counts_once_a_replaced_member_has_told_it_that_it_is_no_member`, `an_emptied_disk_still_counts_with_part_of_a_copy`, and two that a disk does *not* count when it should not.

**Cost.** One more sync before a new or emptied member is confirmed. Not timed.
