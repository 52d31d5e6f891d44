# Snapshot copies off the driver

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

**Problem.** At 240 sites, 6 to 7% of requests were not served, and [copies were the largest cause found](copies-that-pay.md#what-is-left-and-is-now-the-limit).
The profile and counters of 36 machines as one region, at 18,000 requests/s a site, showed four separate things.

| What | How we knew |
|---|---|
| A hot object's owner got most of its snapshot reads | 37% of all snapshot reads were forwarded. A session that has just written is ahead of every copy, and of every follower for a millisecond or two |
| Nodes kept copies that those same reads missed | A read counted as demand even if the copy could not answer it. Applying holders' pushes was 8% of the average driver, and 21% of one |
| Each beat, proof and renewal passed every shared object | After the load, 240 drivers averaged 16% busy, and 3% once their regions' interest had run out |
| The work came in bursts | A holder gets 200 ms of changes in one bundle, and every write behind it waits |

## The roofline

These are estimates for 240 sites in 28 regions, from the workload's law and the costs in that profile.

- **A busiest sale** is three objects in one site, with 120,000 requests/s. Of those, 72,000 are snapshot reads. At about 12 µs of an owner's driver each, they alone nearly fill it. No cheaper copy cures that: they have to go elsewhere.
- **Shared objects** take 410,000 writes a second, and each region applies them all. That is 48,000 writes, or 150,000 rows, a second for the average node, to answer its 410 far reads. At 0.7 µs a row, which is one walk of a cold tree,
  it is a tenth of a core. About 12,000 changed objects a second at each end add as much again. That is the price of far reads under 10 ms, so it should at least be paid where no write waits.
- **An idle cluster** needs one proof for each stream in each beat: about 1,100 a second for each node, however many objects there are.

## Four steps

1. **Followers answer reads that are ahead.** In a busy shard, such a read waits on its client thread for the next entry. A gateway that is no member sends them to a follower once it has 500 a second for one shard.
   A read that misses a copy, and each delta, now count against that copy.
2. **Shared objects rest.** Both ends keep the digest as a running sum. A stream's copies share one proof, so a proof visits none. Changes of up to 4 KiB are applied in place, under the copy's own lock. Before, each copied the 2 KiB nodes on its way down, and touched thirty counts of references for each branch.
3. **A batch travels as bytes.** A distributor used to decode and encode every row.
4. **A thread of its own** does both ends: it applies changes, and it feeds other regions from the shards that its node leads.

A quiet 32-core machine, smooth on-sale with 200,000 objects and no slow links, 8 s, three runs of each build in turn. Each row has the steps above it. The first run of each waited 6 s for its host.

| Near writes' p99, ms | Three metros of seven, one core a node, 6,000 requests/s a site | `world-10`, two cores a node, 14,000 | Requests/s for each core there |
|---|---|---|---|
| Before | 12.5 · 12.4 · 12.0 | 10.4 · 10.8 · 9.8 | 7,950 to 8,010 |
| 1 | 11.8 · 11.8 · 12.0 | | |
| 2 | 13.3 · 10.3 · 11.4 | | |
| 3 | 12.4 · 10.2 · 11.2 | 9.9 · 9.9 · 9.7 | 8,010 to 8,070 |
| 4 | One core has no such thread | 8.9 · 9.0 · 8.7 | 7,670 to 7,740 |

Only the thread's gain is clear of the noise. It costs 4% for each core: it runs 6% of the time, and the driver fills what it was spared with more rounds.

36 8-core machines as one region, at 18,056 requests/s a site, in turn. The last run of the new build was under a profiler.

| | Before | All four |
|---|---|---|
| Near writes' p50 / p99, ms | 17.9 / 70 · 26.8 / 263 · 20.0 / 79 | 16.9 / 59 · 21.3 / 107 · 18.6 / 81 |
| Snapshot reads' p50 | 1.6 · 3.0 · 1.8 | 2.5 · 4.4 · 3.6 |
| Requests/s for each core | 7,980 · 8,270 · 8,010 | 7,770 · 7,910 · 7,780 |
| Copies' and snapshot reads' share of the average driver | 27%, on the earlier machines | 8.6%, and an eighth as much as the driver on the new thread |
| The busiest node's turns a second, at 12,000 writes | 38,700, with another seed | 26,800 |

So **the tail is shorter, and a request is no cheaper.** I had expected a tenth more for each core. The median snapshot read is slower, since about 3,700 a second now leave a node where 3,300 did, and the median lies near that line.
The copies that answered the difference took more time than those reads do, by the two profiles, so their price stays.

Seven seconds after a load, with 20,000 objects of sales on ten nodes, snapshot code took 0.5% of a core where it had taken 1.1%, in one profile each. The nodes as a whole were no idler, since timers and checkpoints were most of their work.

## At 240 sites

One run on six-core machines, with other work of the same day, was **still overloaded**: 4.0% of requests were not sent, where 6.8% had been, and the median near write took 24 ms where it took 42.

- The full drivers were now those of the hottest shards' **members**, with 18% of their time in snapshot reads. I had moved those reads from the owner's shard threads to its followers' drivers, which is a worse place.
  So client threads now try other gateways' reads first. A waiting read stays there for 50 ms, since one slow round could use up 25, and is tried again only when a shard has advanced.
  On one machine, with 9,000 buyers a second in a metro of seven, the drivers' samples in finding reads' states fell from 141 to 78, in one profile each. That bed is too small to fill a driver.
- The new thread took 27% of a core on the average node, against the 20% that I had worked out, and 60 to 95% on a few. Once writes had ended it fell to under 1%, and drivers to 4%, where they had stayed at 16%.
- On a few nodes it ran at up to 87% for 20 s after the load. I take that for large objects that fill again once they stop changing, but there is no profile.

A second run, with that change and others, answered every request. Smooth, near writes took 13 / 191 ms. But snapshot reads from overseas took 16 ms at the median and 156 at p90, so over a tenth seem to go to their owners.
I suspected the limit of 100,000 changed rows a second for each node. [It was mostly memory](copies-in-memory.md).

## The thread has no clock

A thread with its own timers would need its own lease, its own check for pauses and its own view of who leads. Instead the driver lends out the whole keeper with its mail, the time, and the end of each led shard's proof, and gets it back with the results.
The job runs as of that time, however late. Rows that it reads are then newer than its proofs need, stamps are older, and both are safe. One core runs the same job within the flush, and the simulator runs it up to 2.5 s late or holds it up.

Three new traps have planted bugs:

- A job may outlast its node's lead, and read a shard that is half copied. The driver drops its batches for such a shard.
- A copy that leaves a stream must stop sharing that stream's proof, for client threads too, before the next proof comes.
- A copy that a late batch makes must not take the proof that its stream already has. It takes only a later one, whose digest had it.

The last was hard to provoke. A paused distributor never gave a stale answer with the bug planted, and I did not find out why. A slow link from the distributor did.

## Weighed and not built

- **Pushes at each subscriber's pace.** A holder cannot tell a prompt push from another, so a node that reads seldom would miss its own session's write. Pricing each delta sends such a node to the holder instead.
- **Merging a beat's deltas.** A leader cuts a changed object's delta every 50 ms. Reading those is 9% of the new thread, and merging might save a third of the rows of seat maps. Together that is under 1% of a node.
- **Pushing a hot object to the rest of its metro every few milliseconds,** so that reads wait on client threads there too. It would spare two drivers about 30 µs for each such read, and cost the new thread 10. It is the next thing to try if the busiest metros are still full.
- **Giving up on followers after one failed read** was built first. Each read that a paused follower had swallowed sent the owner 200 more. Now a failure only picks the next follower.
