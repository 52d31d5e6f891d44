# An effect or route that only awaited could escape every timeout

Covers `fix-queues4/awaiting-effect-never-times-out`, found by the model tester of the fixes to queues. It has scripts for a route and for a stream too.
[Threads for each handler](k28-blocking-handler-stops-effects.md) caused it.

**How it showed.** A payment read from a bank that had hung up, under a timeout of 2 s. Neither that nor the effect's 10 s fired, a thread spun, and the payment was
never tried again. So did an effect with no bug, whose stream came faster than it read. `tokio::task::id()` panicked.

**Cause.** The pool polled plain futures, outside any Tokio task. Only a task has a cooperative budget, without which a future whose awaits are always ready never
yields to the timeout around it.

**Fix.** Each run is a real task, on a scheduler of its own that has no thread, sockets or timers (`tenant/own_task.rs`). A thread of the pool drives that for one
poll. Inside, the shared runtime is the current one, so sockets, timers and spawned tasks outlive the run, as pooled connections must.

**Options not taken.** These were weighed by reading Tokio's source.

| Option | Against it |
|---|---|
| `Handle::block_on` around each poll | It gives a budget, but no id |
| A new task for each poll | The id would change at each await |
| A runtime or `LocalSet` for each thread | A run could not leave its thread, so one that blocks would hold up its neighbours |
| Undo the pools | One blocked route would stop all payments again |

A trap: a scheduler that shuts down drops its task with itself as the current runtime, so whatever a handler's destructor spawned would never run. The future is
dropped within the shared one.

**Tests.** `a_timeout_ends_a_run_whose_awaits_are_always_ready`, `a_run_is_one_task_throughout_and_what_it_spawns_outlives_it` and
`a_run_that_is_cancelled_can_spawn_as_it_is_dropped`. The fix relies on a scheduler waking a task that has yielded before `block_on` returns, and the first two hang
if it does not. The pools had also lost the check that `an_effect_that_never_began_spends_no_attempt`, which now runs on real processes.

**Cost.** A scheduler's memory for each run that has begun, and a trip through it for each poll. Neither was measured.
