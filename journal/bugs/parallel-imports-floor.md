# Imports that ran at once put the version floor 12.7 days ahead

Covers `operator/parallel-imports-floor`. Found by the model tester of the operator's tools.

**How it showed.** After some hundred rounds of four imports at once, versions were 12.7 days ahead. The next restore from the same files took them all back, and a session's reads got 422.

**Cause.** A floor that is not behind the clock was taken for a wrong clock, and answered with a blind step of 2^40. Another import may have set it in the same millisecond. So may a pipe from a cluster
whose clocks are a little ahead.

**Fix.** If the floor or the file is under a minute ahead, the import waits until the clock has passed it. The floor then stays the time of the restore, which is what lets later restores pass it.

**Also considered.** Taking the floor plus one in place of waiting gives no room for the writes that the old cluster made after the cut.

**Tests.** `a_floor_that_is_a_moment_ahead_does_not_put_versions_days_ahead`, which sets the race up by a header, and `two_imports_in_one_millisecond_take_no_blind_step`.

With clocks over a minute behind, the import is [now refused](blind-step-takes-versions-back.md).

**Cost.** An import may wait up to a minute, and only if the clocks are that far behind.
