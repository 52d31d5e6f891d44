**Open.** A runaway timer that also runs an effect cannot be deleted.

Found by a model tester of [the fix for runaway timers](runaway-timer-cannot-be-deleted.md).

**How it shows.** A timer sets itself for now, writes and runs an effect. Every DELETE got 503 or 429, through 5.2 million turns. With no effect it passed after a million.

**Cause.** Each turn's effect is queued behind the next timer, so other work is always due.

**A fix.** Not tried. A delete keeps effects, so it could pass those that are only due to start.

**Test.** `known_bug_a_delete_passes_a_runaway_timer_that_runs_effects`.
