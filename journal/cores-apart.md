# Threads on cores apart

**Problem.** At 50,000 requests/s for each of five sites, the generator was 30 to 240 ms late at p99 on its seven cores, and that was most of every p99 that it reported.
I took it to be full, and made its calls [cheaper](http2.md). Its CPU for each request and its lateness hardly moved.

Its six sending threads were 87% busy on average, and a full thread is 100% busy. So they were waiting, and `/proc/*/schedstat` said for what: in the worst tenths of a second,
a thread stood in a run queue for 26 to 29 ms. A seventh thread deals the requests out. The kernel put two of the seven on one core, and was slow to part them.

## What was tried

One metro on a quiet 32-core machine, five cores for each node, one binary with the two changes behind a variable, in turn. Times are in ms, at 50,000 a site.

| Pinned | The generator is late, p99 | Near writes, p50 | p99 |
|---|---|---|---|
| Nothing | 69 · 94 · 239 | 9.4 · 9.7 · 9.3 | 96 · 111 · 257 |
| **The generator's senders and its dealer** | 3.2 · 19 · 2.1 | 9.2 · 8.3 · 8.4 | 44 · 54 · 51 |
| Those, and each node's driver, client and shard threads | 5.2 · 2.0 · 0.9 | 8.5 · 8.7 · 8.0 | 43 · 59 · 44 |

| Near writes' p99 | Nothing pinned | Everything pinned |
|---|---|---|
| 8,333 a site | 8.8 · 8.8 · 7.9 | 8.6 · 8.5 · 8.2 |
| 25,000 | 10.2 · 12.7 · 14.1 | 14.4 · 14.3 · 13.6 |

**Decision.** The generator divides its cores among its threads. A node does not. That version is the commit "Keep a node's busy threads, and the generator's, on cores apart".

## The wrong guess

I expected the node to gain most. On a machine that compilers kept full, a node on three cores had a client thread that waited for 20 to 36 ms of a median 100. Pinned, it waited for 0.5 to 10,
and writes' p99 went from 100 and 24 ms to 20 and 15. On the quiet machine the median wait was 1 ms to begin with. Pinning moved it to the driver, which then waited for 6, probably behind the kernel's writer of the log.

On thirty separate machines, pinned nodes had medians of 9.0, 9.7 and 7.3 ms against 10.5, 12.9 and 8.6, and no better p99. That trial also halved the threads and pinned the generator, so it does not show which helped.

Pinning has a price in a node. Threads and a restarted process inherit their parent's cores, a thread that spins in a handler must be moved off its replacement's core, and a pinned thread cannot leave a core that another program takes.

## What is left

At 50,000 a site the busiest client thread is 95 to 98% busy, so five cores still do not hold 10 ms. At 25,000 the run with a p99 of 10.2 ms was the one in which the store's thread did least: 5% of a core, against 11 to 13% in the other five.
A checkpoint is a sixth busy thread on five cores, and a node's threads waited for 20 to 30 ms of their worst 100. A lower priority or a slower pace for checkpoints was not tried.
