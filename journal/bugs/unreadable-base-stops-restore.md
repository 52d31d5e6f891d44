# A base that gave read errors stopped a restore, though an earlier one could stand in

A model reasoned this from [an earlier fix](unreadable-file-stops-bases.md), and the test then showed it.

**How it showed.** `backup status` listed a time, and its export failed until the file was removed.

**Cause.** Leaders and `status` took three failed reads, while the store answers, for damage. Readers had a path of their own, which stopped at the first.

**Fix.** Readers take bases and log files by the same rule. If no other file holds the same, the command still fails, with the read error. So no error passes for absence.

**Cost.** A read that fails for good is tried three times before the command ends.

**Test.** `an_earlier_base_stands_in_for_one_that_gives_read_errors`.
