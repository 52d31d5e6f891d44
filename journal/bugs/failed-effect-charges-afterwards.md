# A charge was sent after its effect had failed

Found by a model tester, whose part was the fixes to TypeScript handlers. It came with [the fix for fetches that nobody awaits](finished-handler-waits-for-fetch.md), and was in no release.

**How it showed.** An effect awaited `Promise.all([charge, log])`. The log's server was down, and the bank was slow to accept. The callback heard `effect_failed` at once, and the charge went out 5 s later, though the timeout was 2 s.

**Cause.** Every open fetch moved to the background for 30 s, however its handler had ended. We had taken an open fetch for one that does not matter.

**Fix.** A handler that fails waits for its fetches within its attempt, as in 0.3.0.
The same harm needs no failure: a handler can lose a race against a timer and return "not paid". So a fetch in the background now ends at its effect's timeout too.

To drop the fetches at a failure would be quicker. But a report that is begun just before a `throw` would then never be sent, and 0.3.0 sends it.

**Cost.** A failure beside a silent server is reported late. A fetch that nobody awaits has only the rest of its effect's time.

**Tests.** `an_attempt_sends_nothing_after_it_has_failed`, `an_attempt_that_has_returned_sends_nothing_after_its_timeout`. That a paused process sends nothing late is only reasoned.
