# `roost each` billed twice, skipped a week, and never ended

Found by model testers, in four ways.

| How it showed | Cause |
|---|---|
| A stopped retry of `--again` said to run it again, which billed everybody twice | It had in fact finished, so the same command began a new run |
| Week 2's `--again` only retried week 1's failure, and exited 0 | An unfinished run overruled the option |
| A hundred objects that always fail stopped every later command | Their retries came first, and counted towards the limit |
| One discarded callback stopped every later command | Any error with no version counted as silence, and silence stopped the run |

**Fix.** `--run NAME` is part of the place's name, so a command means the same however often it runs. `--again` only begins a run: it refuses an unfinished one, and its errors say to go on without it.
Only first failures count towards the limit, and only while they are most of the calls. A silent object stays under its key in the place, and the run goes on. `callback_dropped` counts as called.

**Options.** To drop `--again` would break jobs that use it safely. To guess from the age of the last run is wrong for some job. Retrying failures last would leave no way to shrink a place that is full of them.

**Cost.** A small object for each name, which stays. A batch with a silent object takes 30 s. A job that blindly repeats `--again` after a kill at its very end still begins a new run.

**Tests.** `a_named_run_is_neither_repeated_nor_taken_for_another`, `objects_that_always_fail_hold_up_no_others` and `only_a_call_that_surely_failed_gets_a_new_key`.
