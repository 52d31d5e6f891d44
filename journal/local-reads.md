# Snapshot reads on client threads

**Problem.** Most of a sale's requests are snapshot reads, and each went to the driver and back. They need no log, no lease of the node's own and no packet, yet every write waited behind them.
With shards on threads of their own, the driver was still full at 50,000 requests/s a site.

| Option | |
|---|---|
| Lend the core's state to client threads under its lock | Not built. Reads and writes would wait for each other as before |
| A thread for reads | Not built. It is one more hand-off each way, and a wake-up costs more than a read |
| **Publish what a read needs, and answer where it arrived** | Built, on [persistent rows](held-views.md) |

A shard's rows, the entry that they are as of, and its proofs of freshness change under one lock. A reader takes all three in one hold, and runs the handler on its view with nothing locked.

It is only a short cut. Whatever a client thread cannot answer at once goes to the core, so waiting, forwarding and refusing are written once. In the on-sale, 96% of the reads that a node answers itself never reach the driver.
The gain in CPU and in time was not measured by itself.

## What it changed besides

- A member serves until its last published proof ends, 1.75 s at most, even if it has just stopped leading. The proof is a bound on staleness, so it holds whoever leads.
- Tenant code now runs on client threads, and may hang there. So a thread leaves its runtime to answer a batch, and a watchdog gives the runtime to a new thread if one read holds it up.
- The store's cache of reads was one mutex, which all these threads would have shared. It is now `quick_cache`, in sixteen parts. It also remembers that the end of a range is empty, since reading the newest items of a list
  begins at a new key each time and always sought in vain.
