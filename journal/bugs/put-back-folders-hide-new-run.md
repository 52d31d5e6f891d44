# After all folders were put back, `latest` gave the abandoned history

Found by a model tester of the operator's tools, in two runs of two.

**How it showed.** All nodes' folders were put back from before a `backup stop` and `start`. The backup looked well, but `export --at latest` lacked every write since.

**Cause.** A run's number was its position in the ledger, which had gone back too. Readers take the highest run for the last.

**Fix.** Whoever begins a run looks for the store's last, and records a higher number if it must. A leader that finds a later run than its own in the store begins another.

**Rejected.** Ordering runs by their times would undo the handling of a time that was set back. Padding the ledger with changes needs no new format, but may take hundreds.

**Cost.** A new kind of change, in charter format 5. Until `finish-upgrade` it is refused, so `backup status` names the trouble and the lag raises its alert.

**Test.** `folders_from_before_the_backups_last_start_begin_a_run_that_follows_it`.
