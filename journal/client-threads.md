# Client threads, fixed at the start

**Problem.** [Workers](threads.md) started when the driver's rounds grew long and stopped when the load fell, and connections moved between them. The links had a thread by a third rule, and nodes
claimed cores from each other. One build's p50 at peak ran from 5.4 to 7.4 ms with the number of threads that it happened to have, so no other change could be timed. And a rush met a node that had not yet started any.

**Decision.** The count follows from the cores that the process may use, and a connection stays on its first thread. All of the adaptive rules were deleted. Nodes that share a machine must now be told their share.

## What it costs

One metro at peak, on a 32-core machine. These are single sittings.

| Client threads in use | None | One | Three |
|---|---|---|---|
| A node's CPU for each request, µs | 116 | 152 | 195 |

A request takes a client thread about 22 µs there, and each wake-up of any thread about 55, since it finds its caches cold. At peak a thread wakes for one or two requests. So client threads
cost CPU at peak, and they are what lets a node take several times that.

## Wrong guesses

- **Shared locks.** Admission, the counts of calls, metrics and checked tokens became one for each thread, and reading the clock stopped writing a shared line. At 25,000 requests/s a site that gained nothing measurable.
  It stays, since a token's signature was checked under one of those locks.
- **A system call for each task woken from outside.** Tokio makes none while the runtime is awake. Answers are still handed over by the batch, so that the driver touches nothing of a client thread's.

- **Rests.** A busy thread slept where no socket could wake it, until the driver's next answers or for 0.4 ms ("Try resting a busy client thread"). At peak the threads took 75, 70 and 75% of a core with rests, and 72, 75 and 72% without.
  Snapshot reads' median rose by 0.3 ms. Probably the driver's answers wake each thread in most rounds anyway.

## A pool of connections

At 40,000 requests/s a site the two client threads had 156% of a core between them, and the busiest had 96%. A new connection went to the thread with the fewest, and idle ones counted. So the generator's pool of six
could be split four to two, as any server's could. Connections that open within 0.2 s are now dealt in turn. A first version broke ties by the number of all connections, and one that opened just before the pool still skewed it.
The gain in time was not measured. Moving busy connections between threads would also mend pools that grow slowly, but that is the adaptive rule that was deleted.

## Cheaper calls

None of these was timed by itself.

- A call's headers are freed before it waits, while they are still in the cache.
- A body that came with its head gets no timer, and a call's query is not built again after Roost's own parameters are taken out.
- `Date` stays out of HPACK's table. Each second added an entry, and every reply's headers were compared with all of them.

## Heavy connections move after all

Dealing in turn cannot know what a connection will ask for. So each thread now counts its idle time, and each connection the time of its own polls. Every 0.1 s a connection on a thread that is over half busy
moves to the idlest, if the two differ by clearly more than its own load. No thread starts or stops, and at peak nothing moves. The socket follows by itself, as it now does from a handshake thread.

| | They stay | They move |
|---|---|---|
| Two `h2load` connections that began on one thread, in thousands of snapshot reads a second, on a busy machine | 224 · 147 · 180 | 304 · 321 · 365 |
| The on-sale at 50,000 a site: both threads together, and the busiest of any node, in % | 164/98 · 167/98 · 167/95 | 168/94 · 168/96 · 174/96 |
| Its near writes' p99, in ms | 18 · 30 · 11 | 32 · 21 · 16 |

I built it for the second load, whose tail I took for uneven connections. It was [the checkpoints](tail-at-six-times-peak.md), and moves gain nothing there. They are kept for the first row.
After those runs the least difference for a move rose by a tenth of a thread, which was not timed.
