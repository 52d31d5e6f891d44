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

## Cheaper calls

None of these was timed by itself.

- A call's headers are freed before it waits, while they are still in the cache.
- A body that came with its head gets no timer, and a call's query is not built again after Roost's own parameters are taken out.
- `Date` stays out of HPACK's table. Each second added an entry, and every reply's headers were compared with all of them.
