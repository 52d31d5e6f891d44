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

## A small space is one run of bytes

**Problem.** Every changed space had a B-tree: 1,100 bytes before its first row, and half a dozen cold pointers from its
name to a value. On the register load 32 MiB held 23,000 changed objects, so checkpoints came every few seconds, and they
and their merges were 10.9% of all CPU.

**Chosen** (183f117). A space whose changes fit in 512 bytes keeps them encoded as the log does, and each entry writes
them anew into a 32 KiB chunk. A register then takes about 350 bytes where it took about 1,600, a read is a slice of it,
and a checkpoint frees chunks. Larger spaces still get a tree. Checkpoints fell to 3.2% of the profile.

With the store's filters in memory as well (see [store.md](store.md)), against the commit before both:

| | Before | After |
|---|---|---|
| Register load, requests/s for each core, two runs | 25,937 · 27,234 | 29,386 · 31,292 |
| On-sale, ten sites, 300,000 objects, one run | 4,718 | 4,779 |

So the on-sale gained nothing that one run can show. Applying did not get cheaper either: reading the old bytes is still a
cache miss, as following the tree was.

Three first attempts were wrong:

- The queue test failed, since 768 bytes hold a hundred removed rows and only a tree notes gaps. Nine now make a tree.
- The directory's spaces grow a row at a time, and each step leaves the last copy behind. At 768 bytes that was more
  than a tree takes.
- Building a checkpoint's keys in chunks saved allocations and held 11 MiB, since a table's index keeps one key of every
  block, and so every chunk.

Leaving a follower's entries unread until a checkpoint was considered and not built. Followers answer lookups and
snapshot reads all the time, and a takeover must not begin with a backlog.

A table of spaces still doubles on the event loop, and is copied once when a repair begins. A profile of five nodes over
22 s of checkpoints had no unbroken stretch longer than 2 ms, and none of the longest was storage's.

## Where the memory was

**The soak's last sample.** A large merge and the block cache were the suspects. But a heap profile showed that a live
instance took 1.7 KiB, of which 1 KiB was its empty queue of requests, kept for half a minute after one call. The soak
ends by reading every object back: 98,000 for each node, or about 165 MiB, where the sample had risen by about 190. The
hour was not run again, so that is a match and not a proof. The queue is now freed when it drains (c21b97d). Instances are
bounded at 32,768 for each shard, which is about 20 MiB.

**At rest.** With 40,000 copies, 2.8 MiB were live. Private memory of each of five nodes, at rest after a short load, where
an empty node has 2.1 MiB:

| | MiB |
|---|---|
| mimalloc, which purges only while it is being called | 20 to 37 |
| mimalloc, purging at once | 14 to 19 |
| jemalloc with its background thread | 7.5 to 9.6 |
| That, with a thread for each checkpoint | 6.6 to 8.0 |
| **That, with both disk threads ending after 2 s without work** (1490527) | 5.7 to 7.6 |
| jemalloc without any thread's cache, which every allocation would pay for | 4.8 to 6.2 |

`scripts/many-objects` again, one run each with 45, 25 and 15 s of load, and with the machine to itself. It is a faster
machine than the one above. The first and last rows are from before merges moved between checkpoints.

| Registers | Bytes for each copy | Near writes' p99, and in the worst second, ms | Repair, s | p99 in its worst second, ms |
|---|---|---|---|---|
| 40,000 of 100 B | 177 | 2.9, 3.2 | 1.0 | 8.1 |
| 400,000 of 100 B | 52 | 2.9, 3.5 | 2.1 | 10.9 |
| 200,000 of 5,000 B | 107 | 4.5, 8.5 | 8.6 | 3,441, since cured (see [store.md](store.md)) |

The first still misses 150 bytes. Of its 6.7 MiB, the gateway's cache of locations and the store's block cache are about
1 MiB each, and most of the rest is the allocator's own. A repair of many small objects just misses 10 ms, and has not
been profiled.

**What the rest is.** It was thought not to depend on the number of objects. But at rest a node has 0.8 MiB more private
memory than an empty one after a load on 1,000 registers, and 5.1 MiB after one on 40,000, besides 0.5 MiB more of the
program's own pages. So it is things that fill up and then stop. jemalloc's statistics of five such nodes, one run:

| | MiB |
|---|---|
| Allocated, of which: | 5.4 to 5.7 |
| … free blocks in the threads' caches | 1.4 |
| … blocks of 3.5 KiB, the size of the store's cached ones (one node) | 0.9 |
| … one block, of about the size of the gateway's table of locations (one node) | 0.9 |
| Unused parts of pages that are in use | 1.2 to 1.6 |
| The allocator's records of its extents | 0.5 |

Nothing was changed. Emptying the node thread's cache when it falls idle would give back up to 35 bytes for each copy, and is untried.
