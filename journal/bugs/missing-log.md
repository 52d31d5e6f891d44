# A log whose files were all gone passed for a good one

Covers `storage/missing-log`. Found by the model tester of storage.

**How it showed.** `rm data/log/*` on three stopped nodes. Each started as an older copy and logged nothing, `status` said healthy, and an acknowledged write was gone.

**Cause.** A missing segment was noticed only by a higher one beside it. A quiet node has one segment, so its whole log could vanish, or be cut to no length.

**Fix.** The log's label counts its segments. A segment is filled to 256 KiB and synced, then counted, and only then takes a record. A counted segment that is
missing or shorter is damage, and so is a labelled store beside a log with no label.

**Not done.** The report proposed a count in the checkpoint. That misses a segment begun after the checkpoint, which is the one that matters. Calling a
checkpoint with no segment beside it damage is wrong too: the first checkpoint may finish before the first append does.

**Tests.** `a_log_that_is_gone_or_emptied_is_set_aside`, and `a_disk_that_lacks_a_file_is_set_aside`, which now also removes the highest segment.

**Cost.** Four more syncs the first time that a segment is used, which is two or three times in a disk's life. Not timed.
