# One hot object

The target is 150,000 durable keyed writes a second to one queue, under 10 ms. **It is missed.** One object's turns run on one thread, so that allows 6.7 µs for each.

## What it takes

On a quiet 32-core machine, with five nodes in one metro and no link-time optimisation. One run each.

| Load | Answered | Shard thread for a join | Neighbours' p50 and p99 |
|---|---|---|---|
| 50,000 joins/s over WebSocket, never retried | 26,000 a second | 41 µs | 7.1 and 9.9 ms |
| 80,000 | 32,000 | 32 µs | 7.2 and 10.3 ms |
| 120,000 for 170 s | 38,000, with no trend up to 6.45 million buyers | | |
| `roost bench hot-object --fresh-keys` at 50,000 | All, with a median of 1.4 s | Full | 7.2 and 13.8 ms |

A node with one core and no shard thread did about 40,000 on another machine, so the thread gains one object nothing that these runs could show. Its profile has the same shape as the one below,
and I did not find out why it is no quicker. The two were not timed side by side.

With 6.45 million in the queue, every acknowledged join was counted. Under 5,000 joins a second:

- A move to the next site copied 967 MiB in 38 s. It slowed the writers, as an ordered move may, and a fifth of them got 429. The slowest took 1.4 s, about when it cut over, where the target is 20 ms. That was not traced.
- Its owner was then killed. No join failed, and the slowest took 295 ms.

Thirteen million were not reached in the time of one run.

## Where a join's time goes

An owner on one core took joins with fresh keys and random buyers from four gateways. A busy machine made its time for a join swing between 22 and 30 µs from one run to the next,
so changes are judged here by their share of one profile.

| Share | Where | Thread, on a node that has shard threads |
|---|---|---|
| 22% | The handler. Two fifths are five reads of cells, three of them absent, and a third is the search for the new buyer | Shard |
| 15% | Beginning the turn. Half is the search for the key | Shard |
| 14% | Ending it: the key's record, the header, and staging four rows | Shard |
| 10% | Applying the committed entry | Shard |
| 10% | Queueing the call, sealing the entry and releasing the reply | Shard |
| 25% | Decoding, encoding, routing and sockets | Driver |

I had expected routing and headers to be the waste. The header is already logged once for each entry, and encoding it for each turn is 1%. No part outside the trees is over 3%.

**The roofline is memory.** A join reads two rows that are not there and adds them, in a tree of up to 100 MB that no cache holds. That is four descents with two or three cold nodes each,
a quarter of the owner's time, and over a quarter of a follower's. With no wait for memory at all the shard's thread would still need about two thirds of its time.
The rest is some dozens of small allocations, copies and counted pointers for each turn.

| Change | By itself | |
|---|---|---|
| Keys keep their first 22 bytes in the node, and a search first touches all of a node's keys | In a small benchmark of 500,000 rows, an insert fell from 1,350 ns to 650, and a search from 1,440 to 725. **In a node the tree's share went from 23% to 25%** | Removed: see "Search a large tree with one wait for memory in each node" |
| The same with a binary search, or with nodes of 2 KiB | Slower in the small benchmark already: 910 and 700 ns | Not built |
| Huge pages | At most 5%, within the noise | Not built |
| **A Bloom filter for each layer of over 8,192 rows** | Searches fell from 13.4% to 4.8%. Applying rose from 9.2% to 12.6%, since searches no longer warm its way and it sets the bits. A follower pays 3% more | Kept: the owner is the limit |

The first most likely failed because a node's length must come from memory before its keys can be touched, which makes two waits of one. I did not trace it.

**What would reach the target** is a turn that serves many calls: one view, one draft and one header for a run of an object's queue, with each call's changes undone by themselves. Keys would go
into a hash table that is sorted only for a checkpoint. Neither was built.

## A rush from several continents

A new queue moved two or three times in such a rush. Buyers all begin at one moment, and those nearest to the queue are heard first. Three of them in a row are a rush, so the queue
went to them, and requests from its real buyers then chased it. My first story did not show this, since it had buyers beside the office too, and theirs cancel the others'.

A rush now wins only once the farthest site could have been heard. In the simulator, on `world-30.json` at 3,000 writes a second:

| Office; of ten buyers | Before: moves | Most added to a write's path | Now: moves | Most added |
|---|---|---|---|---|
| New York; one in London, nine in Tokyo | 2 | 29 ms | 1 | 2 ms |
| New York; one in London, one in São Paulo, eight in Tokyo | 2 | 40 ms | 1 | 6 ms |
| New York; two in London, one each in São Paulo and Sydney, six in Tokyo | 2 | 30 ms | 1 | 2 ms |

Waiting only until the farthest site's first request was not enough for an office in London and six buyers of ten in Sydney, so the wait is a quarter longer.

**It costs a rush from one place some time.** Buyers in London reached a queue from New York after 130 ms at 2,000 a second, where it had been 80. At 10,000 a second the queue outgrows one record
meanwhile and must be copied, and that took 290 to 380 ms in place of 80 to 120, which is over the 300 ms that a rush is promised.
So an object that follows its users may now leave in one record of up to 64 KiB, as much as a cut-over carries, and that rush takes 145 ms. A faster or fatter one is still copied.

While such a copy awaited its invitation, each request read the object's first page again, to see whether it could leave at once. That is now tried once.
