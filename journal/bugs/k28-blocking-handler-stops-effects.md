# One effect or edge handler that blocks holds up all others on its node

Covers K28 and `tenant/known/k28-blocking-handler-stops-effects`. [The journal](../hung-handlers.md) admitted it, and the model tester of tenants'
code showed it.

**How it showed.** An edge handler that slept for 20 s delayed an instant effect by 19.5 s, while `/healthz` answered 200.

**Cause.** All of a node's effects and edge handlers shared one thread.

**Fix.** Each effect and each route polls its futures on a pool of its own (`tenant/pool.rs`). A pool has one thread, and doubles, up to 16, whenever runs wait and
every thread has been in one poll for 20 ms. One Tokio runtime watches the sockets and timers of effects, and another those of routes. Each run is [a task of its own](awaiting-effect-never-times-out.md). A request whose handler has
not begun in 4 s is withdrawn under its task's lock, so its 503 `not_applied` is true.

The core starts an effect again after 10 s of silence, so one blocked payment would have taken all 16 threads within an hour. A node now drops such a run while
the earlier one lasts. To fail the blocked run at 10 s was rejected: it could charge a card after its callback had heard `effect_failed`, and a handler that
blocks for 11 s and succeeds works in the last release.

**Options not taken.** These were weighed by reasoning.

| Option | Against it |
|---|---|
| Tokio's runtime with many workers | A blocked worker keeps the task that it last woke, and may leave sockets and timers unwatched. One route can take every worker |
| One thread that is replaced when it sticks, as the driver is | Each request to a blocking route stalls all payments for 20 to 40 ms |
| A runtime for each handler | One blocked charge still stops all charges |
| `spawn_blocking` for each poll | A flood on one route would keep 16 threads busy beside the driver |
| Restart the node past a cap | A request that blocks would then restart node after node |

In the tester's script the effect then took 0.1 s.

**Tests.** `a_handler_that_blocks_holds_up_no_effect`, `an_effect_that_blocks_holds_up_no_other_of_its_kind_and_is_reported` and
`a_route_whose_threads_are_all_blocked_refuses_and_other_routes_answer`, on real processes, and the pool's own.

**Cost.** A thread for each effect and route that has been used, and one more hand-off between threads each time that a socket or timer wakes a handler, or it
ends. That was not measured. Requests to a route that is over 4 s behind get 503, where they waited for up to 30 s.

**What is left.** A task that a handler gives to `tokio::spawn` runs on the runtime's thread, so if it blocks, the sockets and timers of all effects, or of all
routes, wait. An effect that is always blocked keeps its places among the node's 1,024 for 12 s at a time, as one whose server hangs does.
