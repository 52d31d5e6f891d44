# One place answers snapshot reads

## The problem

Snapshot reads were written twice. [Client threads](local-reads.md) answered 96% of a gateway's, with a cache, a wait and a watchdog of their own. The driver answered the rest and most other nodes', with a second cache, a fair queue, and the turns' watchdog.
A third part kept slow methods off the client threads by sending them to the driver, which is the thread that can least spare the time. Handlers on the driver were 2% of it at full size, and unbounded under a flood of dear reads.

## The options

| Option | |
|---|---|
| Run the core's reads on shard threads | Not built. It leaves both ways, and puts reads in front of writes |
| The core only publishes a state, and the read starts again | Not built. Two objects that share a hint's slot could pass a read to and fro |
| **Every read goes to a reader first. If the core finds a state for one that missed, it lends the read back with that state** | Built |

A reader is a part of the core, with no I/O. It has the one cache, the fair queue and the wait for a version, and gives out turns as a runner does. So its handlers run under the same watchdog, blocks and quotas as all others.
Each client thread has one, and a one-core node's driver has the only one. The simulator now runs the same reader, where it had a sketch of the client thread.

## What changed

- No handler runs on the driver of a node that has shard threads. The switch `lends_reads`, one watchdog and its thread, and the list of methods kept off are gone.
- A read that misses takes two more hand-offs, as do other nodes' reads of a copy. Together they are a tenth of all requests.
- A flood of dear reads now waits on client threads, for 1 ms at a time, and no longer delays writes on the driver.
- A method that had been set aside could stay off the client threads for good, if the driver's cache then answered all its reads: no quick turn ever cleared it. That cannot happen now.

It was not timed by itself. Five one-core nodes at 15,000 requests/s served 4,554 requests/s for each core with it and the changes beside it, and 4,703 before. That is one run each, on a busy machine.

**A wrong guess:** that the simulator's reader need take no time. A flood then never queued, and the story of fair shares among reads failed. It now takes as long as a held batch of the driver.

## What is left

- A node with no shard threads still has the core step its one runner (`own_runner`). Its seal comes between the two halves of a flush, so that heartbeats and entries share a packet, and an open batch seals nothing. Stepping it as the shard threads do would cost small nodes packets. Doing the same from outside would only move the code into the driver and the simulator.
- `lends_keeper` stays, and so does the watchdog of routes and effects, which oversees polls of async code and not turns.
