# A partial export took a missing file for a lost shard

Found by a model tester of [the fix that caused it](partial-export-still-needs-lost-store.md), in two runs of two.

**How it showed.** A dropped store was deleted, and a log file of the main store went missing. `export --at latest --partial` left that shard out, and named neither the file nor a good time.

**Cause.** With any store away, every gap counted as a time that the shard had spent there.

**Fix.** A shard returns to a store with a base. So a gap with no later base in its run fails the export.

**Rejected.** Failing on every gap if only dropped stores are away would refuse the times that a shard did spend in one.

**Still open.** At a named time, a missing file from before the shard's last base still makes it count as lost.

**Cost.** One more listing for a shard with a gap.

**Test.** `a_partial_export_names_a_missing_file_though_another_store_is_lost`.

**Since then.** What this left open is [closed](../doubts.md).
