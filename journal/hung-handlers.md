# A handler that hangs must cost no lease

## The problem

A node is one thread, and tenant code runs on it. A handler that loops for a second stops the
heartbeats of every shard that the node leads. Their successors take over, the gateway retries the
same request there, and the handler stops them too: one bad request walks through five sites. Rust
cannot interrupt a thread, so the handler cannot be stopped, only left behind.

## The options

These were weighed on paper, and the third was built.

1. **Run every turn on a worker thread.** Simple and safe, but each batch then pays two hand-offs
   between threads. Profiles later showed waking threads to be the largest single cost of a request
   (see [per-core-cost.md](per-core-cost.md)), so this would have made the common case pay for a rare one.
2. **Send heartbeats from a thread of their own.** The lease would then vouch for a node that serves
   nothing, and every other object on it would hang with the bad one.
3. **Run turns inline, but hold nothing while they run.** A turn owns all that it reads. The driver
   leaves tokio's `block_on` and unlocks the core before it calls a handler. The main thread looks in
   every 20 ms, and if it sees the same turn twice it starts a new driver on the same runtime. The old
   thread posts its result whenever it has one. The common case pays two uncontended locks.

The watchdog sleeps without a timeout once it has seen a tick with no turn, so an idle node has four
threads and no ticks.

## Bounding the threads

Taking over is not enough: a method that hangs on every object would stall the node for 20 to 40 ms
and leak a thread each time. So the first takeover sets the *method* aside. Its turns go to at most
four threads of its own, and are skipped after 2 s if all four are stuck. A test hangs one method on thirty
objects, and checks the thread count and a bystander's writes.

At first a skipped turn ended as a panic would. That was wrong: the 500 was kept
under the write's idempotency key, and a message, which has one try, was lost, all for a hang on some
other object. A skipped call now gets a 503 that nothing records, and a message's turn is never skipped.

The method comes back after one quick turn rather than after a fixed time, because takeovers also
happen to innocent methods: on a machine with a load of 50, four nodes took over from `counts` within
the same 7 ms. A fixed penalty would have put a hot method on the slow path for seconds.

## What is left

- Sixteen hung turns make their method unavailable on that node until it restarts. A request's is [abandoned](bugs/k29-hung-turn-holds-object.md), which frees its object. A timer's, a message's or a callback's holds it, until an operator [blocks](crashing-handlers.md) it.
- "Slow" is wall time, since a handler that sleeps uses no CPU. A starved machine therefore names
  handlers that did nothing wrong.
- Effects and edge handlers are tenant code too, and have [threads of their own](bugs/k28-blocking-handler-stops-effects.md).
