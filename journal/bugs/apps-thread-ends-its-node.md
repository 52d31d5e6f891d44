# A crash on a thread that the app had started ended its node

**Fixed for effects and routes.** The model that built [the handling of crashes](../crashing-handlers.md) left it open.

**How it showed.** A route called `std::thread::spawn`, and that thread aborted. The node ended for good, and nothing kept the request from ending the next.

**Cause.** A thread names its work in thread-local memory, which a new thread does not inherit.

**Fix.** It does inherit its parent's name. Each effect's and route's threads are now called `handler` and a number, and the signal handler looks that up. The whole handler is blocked, as for a spawned task.

| Option, by reasoning | Against it |
|---|---|
| Rename a shard's thread for each turn | A system call in every turn |
| Replace `pthread_create` | It covers every thread. But it needs dynamic linking, and the allocator calls it too |
| Blame whatever turn is running | A crash in Roost's own threads would block the busiest method |

**Cost.** A thread that handlers share blocks the one that started it, which may be innocent. The node then restarts at each crash, where it used to end. One visitor's crash on such a thread blocks the route for everyone, as one in a spawned task does: `known_bug_a_visitors_crash_on_a_routes_own_thread_blocks_no_other`.

**What is left.** Threads that a method or `main` starts, and those that the app names.

**Tests.** `a_crash_on_a_thread_that_a_route_starts_is_blocked` was expected to fail before. `known_bug_a_crash_on_a_thread_that_a_method_starts_is_blocked` shows the rest.
