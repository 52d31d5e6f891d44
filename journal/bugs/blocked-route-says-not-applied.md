# A blocked route said `not_applied` of a keyed order that had applied

Covers `fix-queues4/blocked-route-says-not-applied`, found by the model tester of the fixes to queues. [Threads for each route](k28-blocking-handler-stops-effects.md) caused it.

**How it showed.** A `POST` with an idempotency key applied. It was repeated while the route's 16 threads were blocked, and got 503 `not_applied`.

**Cause.** Every refusal of a keyed write becomes `unknown` in `Exchange::refuse`, which looked for the key in the request's head. By then the handler had taken the
head, and left an empty `GET`.

**Fix.** The exchange notes whether it is a keyed write as it begins. That covers every refusal after the head has been taken, not only this one.

**Test.** `a_keyed_order_that_gets_no_thread_may_have_applied_before`, on real processes.

**Cost.** One more lookup of a header for each write, not measured.
