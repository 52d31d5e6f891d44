# An effect that had once crashed ran twice at once, and charged after its callback heard of a failure

Found by a model tester, on real processes.

- **How it showed.** An effect was blocked and unblocked. Its object moved during the next run, and the new owner began another at once. The bank refused that as an overlap, the callback heard `effect_failed`, and the first run charged 7 s later.
- **Cause.** The record of the crash stays during the next run. A new owner makes all such work due, and so pulled forward the task that was waiting out that run.
- **Fix.** Whenever an effect's next run is planned, other than after a failure, the record's `not_before` becomes that time. New owners and `roost failed retry` both heed it.
- **The same mistake,** found by reading: `discard` told the callback at once, though a run could still act. The callback now waits for the same time.
- **Cost.** A deploy or a retry no longer hastens an effect whose last run went unanswered.
- **Tests.** Both stories in `failed_work/running_effects.rs`.
