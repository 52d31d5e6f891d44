# `backup status` listed the times of a base whose index was damaged

Found by a model tester of the fixes to the backup. 0.3.0 has it too.

**How it showed.** A base's index was emptied. Its leader counted a gap and took a new base, but `status` showed one unbroken window, and an export within it failed.

**Cause.** A review reads the index apart from [the files that it reads back](damaged-backup-looks-whole.md), and only those got a `damaged/` mark.

**Fix.** That read leaves a mark too.

**Rejected.** Adding the index to the files that are read back would not do. Those are read ever more rarely, so the review would often replace the base first.

**Test.** `a_leader_finds_a_damaged_file_and_its_times_are_no_longer_listed` now damages indexes too.
