# Routes on every core

## The problem

A TypeScript route that made one call cost 7 to 11 times that call, and had one thread. So a node answered 4,000 to 5,500 a second, under a site's peak of 8,333.
The targets were twice the call's cost, and 40,000 a second on four cores. **Both are missed: it is 3.3 to 3.6 times, and 25,000 to 30,000.** A model did this work.

A profile of an empty route had half of its thread's time in the engine, making a `URL`, `Headers` and an `AbortController` that nobody read.
The node added a Tokio scheduler for each run, a third thread to keep the time, and two system calls for each poll.

## Figures

One node on four cores of a busy Xeon, in a metro of five, with 400 HTTP/1.1 connections kept full for 3 s. The two builds ran in turn, twice each, and have 64 codegen units.
They differ by other work too, which the plain read shows. Times are the node's CPU for each request.

| | Before, a second | After | Before, µs | After |
|---|---|---|---|---|
| A read with no route | 69,900, 76,500 | 78,300, 82,700 | 44, 41 | 42, 38 |
| An empty route | 6,100, 6,200 | 59,800, 71,900 | 262, 247 | 65, 53 |
| The read by a route | 3,600, 4,100 | 25,500, 30,500 | 503, 434 | 153, 126 |
| A write with no route | | 46,700, 44,700 | | 63, 62 |
| The write by a route | | 20,200, 23,900 | | 190, 159 |

The changes were not built one at a time. The kinds of thread part them roughly, for the read by a route:

| Change | Shows in | Before, µs | After |
|---|---|---|---|
| One `Request` and one `Edge` in the image, whose parts the host makes when they are read. Text goes out with no `Headers` or bytes. No scheduler for a sandboxed run. Fewer bytes saved | The route's threads | 303, 264 | 91, 77 |
| The client's thread keeps the time, and hands a run aside only if its client leaves | Client threads | 75, 69 | 34, 28 |
| More calls in each of the driver's rounds, since more come | The driver | 124, 100 | 14, 11 |
| A thread for each core | Cores in use | 1.8 | 3.9 |

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which threads | The route's own, up to one for each core. The kernel then shares time between tenants | Client threads: a step may take a second, and they are only half of the cores. One pool for all: a tenant could fill it. Neither was built |
| When to wake another | When the tasks ahead would take over 100 µs, by the route's mean poll | For each task, which would have the driver pay for a wake with each answer. Not measured |
| What a waiting run saves | The 64-byte lines that differ from the image, less the stack | Whole cards, whose copying was a quarter of the thread's time. In one run on a busier machine its threads then took 2.3 plain reads, against 2.0 to 2.2 now. That is less than the profile promised |
| Nodes of 0.4.0 | The SDK takes a whole request too, and the host gives one to an older bundle | |

**Priority.** 1,000 writes a second beside a flood of routes, three runs each, with all of the route's threads at one niceness. Alone, the writes have a p50 of 2.5 ms and a p99 of 3.4.

| Niceness | Writes' p50, ms | p99 | Routes a second |
|---|---|---|---|
| 0 | 14.6, 16.1, 13.9 | 29, 33, 31 | 18,400 to 19,700 |
| 5 | 8.4, 10.0, 9.1 | 21, 27, 23 | 17,900 to 20,500 |
| 19 | 6.1, 6.4, 5.6 | 21, 20, 20 | 17,700 to 19,800 |

So a flood still delays writes, whose shard its calls share. With 5 on every thread, two tests of `stopped_work` failed on a starved machine. They need a route to spend a second of CPU
within an effect's 10 s, which is the likely cause, though it was not traced. So a route's first thread now keeps the node's priority, and the others have 5. The figures above are from before that.

## What failed

- **Filling the gaps of the image's heap,** so that a run marks fewer cards (788972e3). In `route_cost`, a route with one call took 87 and 94 µs with it, and 71 and 92 without.
- **Wrong guess:** that a lazy request would leave little JavaScript. Promises, closures and one `Response` were still two fifths of the thread's time, spread evenly.

## What stands in the way

The plain read takes 40 µs, so the target leaves 40 for the route, whose threads take about 80: some 35 in the engine, 30 in the host, and the rest in copies. A route that only returns JSON takes 32 to 39.
So the engine must get faster, as [methods need too](typescript-on-sale.md). In the host, a result is parsed twice and written once on its way in, and a call looks its method up three times or more.
workerd was not run beside it.
