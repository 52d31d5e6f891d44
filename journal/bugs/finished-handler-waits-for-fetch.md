# A payment that succeeded was reported as failed, for a fetch that nobody awaited

Found by a model tester, whose part was TypeScript apps.

**How it showed.** An effect charged a card, began a request to a statistics server that never answered, and returned. Every attempt timed out, and the callback heard `effect_failed`. A route that did the same answered 504.

**Cause.** The host held the result until all of the run's requests had ended, within the attempt's own timeout.

**Fix.** The result goes at once, and the fetches move to a task that ends within 30 s. An app keeps 1,024 on a node. Past that the oldest is dropped with a line in the log, which no test covers.
A [failure](failed-effect-charges-afterwards.md) still waits for them, and so does [a result that a callback hears](caught-failure-charges-afterwards.md). A route still waits for its calls of objects, which have a deadline, so that its client can read what they wrote.

Two model testers had also read that work which nobody awaits can fail unseen. The log now has each rejection that is unhandled when a handler returns, each such call that fails, and a warning if a route returns before its calls.
We thought of running the code that awaits those calls. But a polling loop that had lost a race would then hold the answer back again.

**Cost.** An effect with no callback can now count as done before such a fetch is sent, so a crash may lose that fetch. Await what matters.

**Tests.** `an_effect_with_no_callback_does_not_wait_for_a_fetch_that_is_still_sent`, `a_rejection_is_logged_only_if_nothing_has_handled_it_by_the_end`, `the_failure_of_a_call_that_nobody_awaits_is_logged`.
