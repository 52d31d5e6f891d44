# A runaway timer that also ran an effect could not be deleted

Found by a model tester of [the fix for runaway timers](runaway-timer-cannot-be-deleted.md).

**How it showed.** A timer sets itself for now, writes and runs an effect. Every DELETE got 503 or 429, through 5.2 million turns. With no effect it passed after a million.

**Cause.** Each turn's effect is queued behind the next timer, so other work was always due, and a delete waits for due work.

**Fix.** A delete keeps effects, so it now passes those that are only due to start, as well as the runaway. It looks at 64 tasks at most, and waits if more are due. It costs nothing otherwise.

**Test.** `a_delete_passes_a_runaway_timer_that_runs_effects`, which was expected to fail before.

**What is left.** Only 16 runaways of an object are followed: `known_bug_a_delete_passes_any_number_of_runaway_timers`.
