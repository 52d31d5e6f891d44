# A charge was sent after its callback had heard "not paid"

Found by a model tester of the last fixes. It came with [the fix for fetches that nobody awaits](finished-handler-waits-for-fetch.md), and was in no release.

**How it showed.** An effect caught the failure of `Promise.all([charge, log])`, and returned false. The charge was still connecting, and went out 5 s after the callback.

**Cause.** [Our first mend](failed-effect-charges-afterwards.md) waited only if the handler threw. But the host cannot tell which results mean "it did not happen".

**Fix.** A result that a callback hears waits for the run's fetches. After 30 s, or 95% of the timeout, they are dropped and the result stands. 0.3.0 waited too, but then lost the result to the timeout.
To drop them at once would be quicker, but a report that is begun just before a `return` would never be sent.

**Cost.** Beside a server that never answers, the callback is late by that time.

**Tests.** `an_attempt_that_catches_a_failure_sends_nothing_after_its_result`, which failed before. `a_fetch_that_nobody_awaits_does_not_make_a_result_miss_its_timeout` guards against 0.3.0's bug.
