# Once a store was full, `--at latest` failed

Found by a model tester of disks and the continuous backup.

**How it showed.** The export reported a gap, though no file was lost.

**Cause.** A shard sent four files side by side. The large first one failed, and the small last one landed. A reader cannot tell that from a lost file.

**Fix.** A shard sends its files one at a time.

**Rejected.** Having `latest` stop before a hole with a warning: a lost file would then cost writes in an export that exits 0. So a store that 0.3.0 left with such a hole still needs the time that the error names.

**Cost.** One shard ships at most 4 MiB for each upload's time. Not measured.

**Test.** `no_log_file_arrives_ahead_of_one_that_the_store_refuses`.
