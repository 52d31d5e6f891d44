# Only a restore found damage to a backup's older files

A model noted it as what [reading files back](damaged-backup-looks-whole.md) left open.

**How it showed.** `backup status` listed times whose log file or base was damaged, or whose base had lost a part, and no alert was raised.

**Cause.** Leaders read back only their last base and the log since.

**Fix.** After each review, a leader's *patrol* reads some of the older files and their charters. It lists one hour or one base at a time, since a month has about 700,000 files for each shard.
A new leader begins at a place that depends on the time, so that frequent elections do not keep it at the front. Only a file's first mark raises the alert.

**Rejected.** The scrubber's rule, to read a file again whenever its age has grown fourfold, needs every name in memory and a listing of everything each minute.

**What stays.** Finding damage takes days. A shard's files in a store that it has left are not read, since a confined shard's leader may not be where they are allowed to go, and a dropped store's keys are gone.

**Cost,** by reasoning. Up to 128 more reads a minute for each shard, or 16 MiB, which is about two and a half times the earlier requests. On a narrow link it takes 5 s of each minute, plus one file.

**Test.** `a_leader_finds_damage_from_before_its_last_base`.
