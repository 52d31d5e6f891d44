# Only a restore found a backup's damaged files

This was a known issue. A model that listed the project's promises saw that it breaks one: a backup that is reported whole could not be restored.

**Cause.** Leaders and `backup status` went by the files' names. A damaged base spoiled every later time, for up to a day.

**Fix.** Each minute's review also reads back some files of the last base and the log since. Damage counts as a gap, so it raises the alert and brings a new base. The leader leaves a mark in the store, and `status`
leaves that file's times out. A mark is only a hint: `status` reads the file again, so one that has been put back counts again.

**Rejected.** Deleting the file would make every listing true, but one bad read would then destroy a good file. Reading everything each minute would fetch an idle base of 4 MiB 1,440 times a day.

**What stays.** Files from before a shard's last base needed [another fix](old-backup-files-never-read.md).

**Cost,** by reasoning. A log file is fetched about five times, and a base about seven times in its day.

**Test.** `a_leader_finds_a_damaged_file_and_its_times_are_no_longer_listed`.
