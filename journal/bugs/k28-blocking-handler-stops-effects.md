# One effect or edge handler that blocks holds up all others on its node

**Open.** Covers K28 and `tenant/known/k28-blocking-handler-stops-effects`. [The journal](../hung-handlers.md) admitted it, and the model tester of tenants'
code showed it.

**How it showed.** An edge handler that slept for 20 s delayed an instant effect by 19.5 s, while `/healthz` answered 200.

**Cause.** All of a node's effects and edge handlers share one thread (`tenant.rs`).

**A fix.** Rust cannot stop a thread. Effects and edge handlers could have separate threads that are replaced when they stick, and a node could drain and
restart past a cap.

**Test.** `known_bug_a_handler_that_blocks_holds_up_no_effect`, on real processes. It holds if the handler awaits.
