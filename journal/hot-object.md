# One hot object

The target is 150,000 durable keyed writes a second to one queue, under 10 ms. **It is missed.** One object's turns run on one thread, so that allows 6.7 µs for each.

The times here are from builds with no inlining between units, which take about two thirds longer than a release. [A call's path](call-path.md) has that finding, and the later work.

## What it takes

On a quiet 32-core machine, with five nodes in one metro and no link-time optimisation. 100,000 joins a second were offered over WebSocket for 4 s, with fresh keys and random buyers,
and never retried. The builds of one sitting ran in turn, three times. The machine's own speed swung by a quarter from run to run, which the followers' cost shows too.

| Sitting | Build | Thousands answered a second | µs a join on the thread that runs turns | On the owner's other busy thread |
|---|---|---|---|---|
| 1 | 0.2.0 | 46 · 39 · 46 | 21.8 · 25.5 · 21.8 | Links: 6.5 to 7.6 |
| 1 | Before the cuts below, with no shard thread | 41 · 40 · 43 | 24.7 · 24.9 · 23.3 | |
| 1 | Before the cuts | 41 · 49 · 46 | 24.6 · 20.5 · 21.9 | Driver: 10.8 to 13.1 |
| 1 | After, with longer slices | 63 · 64 · 50 | 16.0 · 15.8 · 20.3 | 8.4 to 10.8 |
| 2 | After, with longer slices | 47 · 39 · 56 | 21.7 · 25.9 · 18.1 | 10.0 to 14.1 |
| 2 | **After, as kept** | 47 · 47 · 49 | 21.5 · 21.3 · 20.4 | 11.5 to 12.4 |

So the second sitting was about a quarter slower for the same build, and the build that was kept never ran beside the one before. On a busy machine, one run of each gave 23.9 µs before and 18.0 after
the first six cuts. The gain is probably a fifth to a quarter.

`roost bench hot-object --fresh-keys --protocol websocket` at 60,000 a second overloads every build. Its median in the first sitting was 0.1 to 1.3 s for 0.2.0, 1.5 to 1.6 s with no shard thread,
1.2 to 1.5 s before the cuts and 0.17 s after. At 35,000 the kept build has a median of 7 to 32 ms and a p99 of 49 to 88, so **even that rate misses 10 ms**. Its neighbours' p99 is 6.6 to 8.7 ms.

In the on-sale at 25,000 requests/s a site, shard threads took 82, 85 and 78% of a core before, and 77, 75 and 78% after. Latency and requests for each core stayed within the noise.

### We had not gone backwards, but a shard thread gains one object nothing

I suspected a regression, since 0.2.0 was said to fall behind only at 100,000. With fresh keys it falls behind at under 50,000. The 62,000 to 70,000 of a one-core owner were plain writes, which add no buyer.

Yet a shard thread takes as long for its part of a join as one thread takes for all of it, and the driver spends half as much again. Of my suspects:

- **Path copying** was wrong. `make_mut` had 9% of the thread, but 98% of that was its first read of a node's count, which is a wait for memory. No view is held while a turn's changes are staged.
- **Locks** were wrong. None shows in the profile.
- **Another thread's memory** is about 5%: the first read of a request's key, its arguments and its name. Freeing it is under 1%.
- **Short slices** cost two thirds more packets and twice the syncs. See the last row of the cuts.

Those do not add up to the whole difference, and I did not find the rest.

### With millions in the queue

Before the cuts, 120,000 joins a second for 170 s showed no trend up to 6.45 million buyers.
Every acknowledged join was counted. Under 5,000 joins a second:

- A move to the next site copied 967 MiB in 38 s. It slowed the writers, as an ordered move may, and a fifth of them got 429. The slowest took 1.4 s, about when it cut over, where the target is 20 ms. [Moving a large, busy object](large-moves.md) has the causes that were found.
- Its owner was then killed. No join failed, and the slowest took 295 ms.

Thirteen million were not reached in the time of one run.

## Where a join's time goes

`crates/roost-sim/examples/call_costs.rs` makes 12,000 joins in the simulator, and says how to count them under callgrind. The counts repeat to 0.1%. They leave out the node's watchdog, its clocks and
its store, and the build inlines nothing between its units, so a release takes fewer. The shares of time are from `perf` on a real owner, after the first six cuts.

| Part | Instructions before | After | Share of time |
|---|---|---|---|
| Beginning the turn, with the search for its key | 10,800 | 9,800 | 17% |
| The handler | 25,200 | 15,900 | 25% |
| Ending it: the key's record, the header, and staging the rows | 27,300 | 24,900 | 17% |
| Queueing the call, and applying its entry | 9,600 | 10,200 | 21% |
| Sealing the entry and releasing the reply | 7,500 | 7,300 | 10% |
| All | 80,400 | 68,200 | |
| Allocations | 58 | 47 | |

I had taken a handler to cost 2 µs, and expected routing and headers to be the waste. A handler takes 5, and no part is large.

**The roofline.** At two instructions a cycle and 3 GHz, 6.7 µs allows 40,000 instructions with no wait for memory at all. A join takes 68,000, and waits for a quarter of its time besides:
it adds two rows to a tree of up to 100 MB. What a join must do is far less. It parses 25 bytes, probes two tables, adds two rows and encodes about 150 bytes, which I put at 5,000 instructions
and four waits for memory, or under 2 µs. So the design is the limit. The owner's driver takes 8 to 12 µs a join and each follower's 9 to 14, so those would have to halve too.

| Cut | By itself | |
|---|---|---|
| A turn's guard no longer builds a default that it throws away | 1,100 instructions and 1 allocation | Kept |
| A field's read needs no allocation for its key, and its last read is not remembered | 2,600 and 6 | Kept. A write of a type whose rows are inspected reads its row again |
| A short value is encoded in a buffer that is used again | 2 allocations, for 200 instructions more | Kept, though it may gain nothing |
| Keys are joined in an array, and an object's name is split by hand | 1,500 | Kept |
| A node is searched four entries at a time, with the comparison inlined, and a patch is staged by value | 6,200 and 1 | Kept |
| **An entry's rows descend a large tree sixteen at a time** | 2,100 instructions more. Descents fell from about a quarter of the thread to a sixth. A one-core follower went from 16 or 17 µs a join to 11 or 12, with the cuts above | Kept |
| A scoped caller is told by its length | 2% of the thread was one comparison of two empty names. A masked read at an empty string's dangling address is the likely cause. Not timed again | Kept |
| A shortcut is forecast once for a batch's answers to one gateway | 200 | Kept |
| A join reads no row twice | 2,500 and 1 | Kept |
| Slices of up to 1 ms, on a thread that has long been behind | No more answers. At 35,000 a second the queue's p99 was 17 to 45 ms against 49 to 88, but its neighbours' was 8.5 to 12.1 against 6.6 to 8.7 | Removed: see "Lengthen the slices of a shard thread that has long been behind" |

Earlier tries at the trees' waits for memory:

| Change | By itself | |
|---|---|---|
| Keys keep their first 22 bytes in the node, and a search first touches all of a node's keys | In a small benchmark of 500,000 rows, an insert fell from 1,350 ns to 650, and a search from 1,440 to 725. **In a node the tree's share went from 23% to 25%** | Removed: see "Search a large tree with one wait for memory in each node" |
| The same with a binary search, or with nodes of 2 KiB | Slower in the small benchmark already: 910 and 700 ns | Not built |
| Huge pages | At most 5%, within the noise | Not built |
| **A Bloom filter for each layer of over 8,192 rows** | Searches fell from 13.4% to 4.8%. Applying rose from 9.2% to 12.6%, since searches no longer warm its way and it sets the bits. A follower pays 3% more | Kept: the owner is the limit |

The first most likely failed because a node's length must come from memory before its keys can be touched, which makes two waits of one. Sixteen descents in step read all their lengths first.

**What would reach the target** is still a turn that serves many calls: one view, one draft and one header for a run of an object's queue, with each call's changes undone by themselves. Keys would go
into a hash table that is sorted only for a checkpoint. Neither was built. By the counts, rewriting the same rows in each turn and looking for the same absent ones are about a quarter of a join,
and the descents a sixth of its time. So both together would give about 12 µs. The rest needs rows that go from a draft to an entry with no map or allocation of their own.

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
