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
