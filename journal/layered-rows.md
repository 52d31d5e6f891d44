# Only changes live in memory

**Problem.** A node holds copies of 40,000 objects or ten times that, nearly all idle, within 150 bytes
each. A takeover must serve at once, a turn's cost must follow what it touches, and handlers are
synchronous.

**Chosen.** Nothing is ever loaded. A read passes through the leader's uncommitted changes, the
committed ones, those being checkpointed, and the store. Each layer is shared by reference count, so
a turn or a catch-up copy holds a stable view for the price of a few pointers.

**Uncommitted rows carry their log index.** The first idea was to drop a row from the top layer when an
applied entry wrote the same value. That is wrong for A, B, A: applying the first entry would expose
B later. One layer for each entry in flight is right, but a busy object would read through a hundred.

**Queues.** Taking the head of a queue steps over every row removed since the last checkpoint, so
draining 100,000 timers would be quadratic. Keeping removed rows in a set of their own helps only
with rows that never reached the store. Merging them into ranges needs a store scan for each removal,
on followers too. Instead a scan notes the empty stretch that it crossed, and a later put splits the
note. The test counts the rows read from the store while 2,000 are drained from either end.

**Freeing is work too.** A checkpoint leaves tens of megabytes of small allocations, so the core hands
them to the checkpoint thread to drop.

## Under the profiler

One profile before and one after, of the on-sale at 2,000 requests/s on each of ten nodes, on a busy
machine. Shares are of all the nodes' CPU. HTTP/2 parsing, which did not change, went from 9.7% to
10.5% between them, since other costs fell.

| | Before | After |
|---|---|---|
| Applying entries, on all five members | 4.1% | 3.8% |
| Gets that reached the store | 2.6% | 2.0% |
| Scans | 2.3% | 2.9% |
| Checkpoints | 2.1% | 1.4% |

Rows were slices of their log entry, which looked free. But half of applying was cache misses, in
comparing keys and in releasing old values, so short ones now lie inside the tree's nodes. The misses
partly moved to the nodes themselves. A small cache of repeated store reads helped gets, and did
nothing for scans: carts are read once, and a chat's range moves with each post.

## What many objects cost

`scripts/many-objects` at 5e29c2e, on five nodes that each hold every object. The five runs overlapped
on one otherwise quiet 32-core machine and its one disk, so the latencies are upper bounds.

| Registers | Store, MiB | Resident at rest, MiB | Bytes for each copy, over an empty node | Open after a kill, s | Confirmed, s | Read with the page cache dropped, p50 and p99 ms | Read again |
|---|---|---|---|---|---|---|---|
| 40,000 of 100 B (three runs) | 17–19 | 40–43 | 644–722 | 0.05–0.10 | 0.80–0.89 | 0.34–0.36, 0.9–1.4 | 0.33–0.35, 0.8–0.9 |
| 400,000 of 100 B | 140 | 63 | 126 | 0.05 | 0.84 | 0.36, 0.64 | 0.27, 0.40 |
| 200,000 of 5,000 B | 1,125 | 72 | 296 | 0.22 | 0.91 | 0.56, 0.87 | 0.39, 0.57 |

One more copy costs about 60 bytes, but a node that has been busy keeps some 25 MiB whatever it holds. I
guessed at a leak. A counting allocator found 4.4 MiB live in a resting node of 40,000 copies whose heap
had 25 MiB resident, so the rest is pages that the allocator holds.

Near writes in those runs had a p99 of 10 to 14 ms, and worst seconds of 26 to 71 ms. Checkpoints were the
suspect, and two checks did not bear that out. In a 70 s run on a busy machine, the 30 seconds in which
some node finished a checkpoint had a median p99 of 10.5 ms, and the other 40 had 11.9 ms. And in a
minute's profile of one node, no unbroken stretch of 1.5 ms or more on the event loop, among the
fourteen longest, was a checkpoint's. A run with the machine to itself is still wanted.
