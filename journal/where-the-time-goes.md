# Where the time goes

One table for each large change, from `scripts/full-size --keep run --profile` and `scripts/time-table run`. All figures are dilated: 240 nodes of eight cores, 2 million requests/s, smooth, K = 0.58.

**The limit** of a near write is its best network path under that moment's slow links, in four hops, plus one sync of 0.3 ms and five wake-ups of 25 µs. A commit in three hops can beat it by a little.
The job is a stream of requests, so a *phase* is a stage of a write, and machines are ranked by their own p50 and p99 in that stage. Stages are traced in the warm-up, while the sales open, and include far writes.
A thread's shares come from a profile, scaled to its measured load. "Sending" and "receiving" are the kernel's part. TLS and encoding count as computing. Nobody waits for the disk, since syncs are asynchronous: the stage *sync* has that time.

## Before the threads were redesigned (4339ca8d)

Seed 2, over 2 s, on twelve cores beside compilers.

| Near writes, ms | p50 | p99 |
| --- | --- | --- |
| Measured | 6.4 | 14.8 |
| The limit: best path, a sync, five wake-ups | 4.0 | 7.5 |
| Beyond the path | 3.1 | 9.7 |

| A machine's p50 / p99, ms | Half of them | 90% | The last | Which |
| --- | --- | --- | --- | --- |
| A near write, by its owner | 5.57 / 8.32 | 8.26 / 14.14 | 10.94 / 43.26 | par6 / gru6 |
| Follower reports | 0.86 / 1.80 | 1.10 / 3.30 | 1.50 / 15.01 | par7-0 / par7-0 |
| Gateway awaits copies | 0.63 / 2.40 | 0.96 / 3.90 | 2.10 / 38.02 | par3-0 / gru4-0 |
| Gateway sends | 0.26 / 0.68 | 0.35 / 1.20 | 0.62 / 190.08 | jnb2-0 / kef1-0 |
| Owner replies | 1.80 / 8.30 | 3.60 / 15.01 | 50.02 / 51.01 | hnl1-0 / hnl1-0 |
| Packet waits | 0.19 / 0.89 | 0.39 / 1.50 | 0.83 / 4.10 | gru6-0 / jnb2-0 |
| Round is held up | 0.00 / 0.14 | 0.00 / 0.30 | 0.00 / 0.36 | yyz5-0 / par6-0 |
| Round works | 0.47 / 1.10 | 0.60 / 1.60 | 0.71 / 3.20 | fra2-0 / ams1-0 |
| Sync | 0.43 / 0.88 | 0.58 / 1.30 | 0.77 / 2.70 | fra8-0 / ams1-0 |

| Machines | Threads | Cores | Computing | Sending | Receiving | Disk | Waking | Waiting for work |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The calmer 90% | client | 0.74 | 17% | 1% | 0% | 0% | 1% | 80% |
| The calmer 90% | copies | 0.12 | 11% | 0% | 0% | 0% | 0% | 88% |
| The calmer 90% | driver | 0.95 | 84% | 7% | 2% | 1% | 2% | 5% |
| The calmer 90% | shard | 0.04 | 3% | 0% | 0% | 0% | 0% | 97% |
| The busiest 3 | client | 1.74 | 39% | 3% | 0% | 0% | 1% | 56% |
| The busiest 3 | copies | 0.18 | 18% | 0% | 0% | 0% | 0% | 82% |
| The busiest 3 | driver | 0.98 | 83% | 10% | 2% | 0% | 2% | 2% |
| The busiest 3 | shard | 1.39 | 37% | 0% | 0% | 0% | 1% | 62% |

**The machines were not busy, but one thread of each was.** A calm node used 1.9 of its eight cores, and its driver 95% of one. Every stage is one or two of that driver's rounds.

**The last ones were last because they had more work, and a slow link.** No machine was slower than another, and nothing failed.

- The owners with most misses each lead a hot sale, at up to 51,000 turns a second. Their rounds are twice the median's. On seed 1, two of them had two thirds of all misses.
- Three quarters of the misses were on objects with a slow link aimed at them. The way round it leaves 2.5 ms for the software, which took 5 to 6 there.
- `gru6` had a shard thread at 85%, with hot objects sharing a shard. That is a cliff: a build that was a tenth dearer took two such threads to 93%, and the p99 of the whole run to 98 ms.
- `hnl1` and `kef1` are lone sites, whose followers are far.

So the work went to the driver's round, to everything else that the driver did, and to hot objects.

| The same day, over 3 s on seed 1, with checkpoints | p50 | p99 | Beyond the path | CPU, bytes and packets a request |
|---|---|---|---|---|
| Release 0.4.0 | 5.6 | 14.0 | 2.3 / 8.0 | 213 µs, 1,854, 1.43 |
| 4339ca8d | 5.5 | 12.9 | 2.3 / 6.9 | 208 µs, 1,844, 1.45 |

## After it (3e89de8f)

Seed 1, over 3 s with checkpoints, on twelve cores beside a few compilers. It compares with the last table above. Seed 1 is the one that the work was steered by.

| Near writes, ms | p50 | p99 |
| --- | --- | --- |
| Measured | 4.5 | 9.2 |
| The limit: best path, a sync, five wake-ups | 3.9 | 7.8 |
| Beyond the path | 1.2 | 3.1 |

| A machine's p50 / p99, ms | Half of them | 90% | The last | Which |
| --- | --- | --- | --- | --- |
| A near write, by its owner | 4.13 / 6.01 | 4.86 / 8.77 | 8.51 / 10.75 | lis1 / lon6 |
| Follower reports | 0.62 / 1.40 | 0.67 / 1.80 | 0.89 / 3.40 | lon6-0 / syd5-0 |
| Gateway awaits copies | 0.87 / 1.90 | 1.20 / 2.50 | 2.60 / 3.60 | osa3-0 / syd5-0 |
| Gateway sends | 0.21 / 0.50 | 0.23 / 0.55 | 0.25 / 0.76 | tyo5-0 / lon6-0 |
| Owner replies | 0.93 / 6.20 | 1.30 / 13.01 | 49.02 / 160.13 | hnl1-0 / syd4-0 |
| Packet waits | 0.04 / 0.27 | 0.04 / 0.33 | 0.07 / 0.90 | ams1-0 / ams1-0 |
| Round is held up | 0.00 / 0.12 | 0.00 / 0.16 | 0.00 / 0.36 | yyz5-0 / tyo7-0 |
| Round works | 0.07 / 0.44 | 0.08 / 0.48 | 0.15 / 0.52 | lon6-0 / lon1-0 |
| Sync | 0.34 / 0.50 | 0.35 / 0.54 | 0.37 / 0.70 | tyo7-0 / syd2-0 |

| Machines | Threads | Cores | Computing | Sending | Receiving | Disk | Waking | Waiting for work |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The calmer 90% | client | 0.50 | 35% | 3% | 1% | 0% | 1% | 60% |
| The calmer 90% | copies | 0.09 | 8% | 0% | 0% | 0% | 0% | 91% |
| The calmer 90% | driver | 0.71 | 61% | 4% | 1% | 0% | 4% | 29% |
| The calmer 90% | far-links | 0.06 | 5% | 1% | 0% | 0% | 0% | 94% |
| The calmer 90% | near-links | 0.09 | 22% | 5% | 2% | 0% | 2% | 69% |
| The calmer 90% | shard | 0.34 | 9% | 0% | 0% | 0% | 0% | 91% |
| The busiest 3 | client | 1.19 | 32% | 3% | 0% | 0% | 1% | 64% |
| The busiest 3 | copies | 0.24 | 24% | 0% | 0% | 0% | 0% | 76% |
| The busiest 3 | driver | 0.74 | 69% | 1% | 0% | 1% | 4% | 26% |
| The busiest 3 | far-links | 0.20 | 14% | 5% | 1% | 0% | 0% | 80% |
| The busiest 3 | near-links | 0.49 | 37% | 7% | 3% | 0% | 3% | 51% |
| The busiest 3 | shard | 1.41 | 34% | 0% | 0% | 0% | 1% | 65% |

A request took 233 µs of processor time, 1,464 bytes and 1.79 packets. 0.38% of near writes missed 10 ms, where 7.2% had.

**The p99 is 1.4 ms above the limit, where it was 5.1.** No thread is full: the busiest is at 85%. A calm node still waits for work in most of its threads.

**The last ones are the same two owners,** `lon6` and `tyo7`, with 98% of the misses. They lead the two hottest sales, and nine misses in ten had a slow link.

What stands in the way:

- **Rests.** A write waits for a batch at its gateway (0.2 ms), its owner and a follower. Halving them gains under 0.2 ms, for half as many packets again: see [short rounds](short-rounds.md).
- **Packets.** They rose by a quarter, and they cost far more between real machines. There the gain [is not yet shown](separate-machines.md#questions-for-the-redesigned-threads).
- **Slack.** Hot owners' drivers and link threads are 67 to 83% busy, so work that is 1.6 times dearer would fill them. That, twice the load and the rough on-sale have not been run on this build.

**Two fresh seeds on an EPYC gave 10.04 and 9.84 ms,** against the release's 18.3 and 1,359 in turn. A third pair did not run.
Work was dearer there. The canary, which is the release in every run, cost 248 and 250 µs beside this build and 236 and 229 beside the release, where a quiet Xeon gives about 200.
More drivers then lent their links, which took 41 to 46 µs a request, and the busiest link threads were 95 to 98% busy. So that thread is the next to fill, and processor time was 1.3 times the release's.

## More seeds of 3e89de8f, by mistake

These were meant as the closing runs of `dc15e7ef`, but the binary was copied from a stale folder. That showed only when the EPYC gave 820 bytes a request for the same commit. Compare checksums before quoting a run.
Each ran on the Xeon, beside one other full-size run.

| 3e89de8f | p50 / p99 | Over 10 ms | Beyond the path | CPU, bytes and packets a request |
|---|---|---|---|---|
| Seed 31, 3 s | 4.58 / 8.48 | 0.011% | 1.22 / 2.81 | 243 µs, 1,322, 1.77 |
| Seed 32, 3 s | 4.54 / 8.65 | 0.071% | 1.22 / 2.85 | 243 µs, 1,436, 1.77 |
| Seed 3, 3 s, with hot sales in Europe | 4.62 / 9.35 | 0.47% | 1.27 / 3.06 | 255 µs, 1,416, 1.77 |
| Seed 32, 1 s, 1.6 times dearer | 5.50 / 10.89 | 2.8% | 2.19 / 5.37 | 418 µs, 1,789, 1.59 |
| Rough, seed 3, 2 s | 5.11 / 20.8 | 2.9% | 1.91 / 6.29 | 292 µs, 1,821, 2.27 |
| Seed 32, 3 s, with two of Mumbai's six sites killed; in doubt | 4.65 / 342 | 2.3% | 1.26 / 336 | 234 µs, 1,357, 1.69 |

In the last, the longest wait for an orphan was 801 ms, against a target of 400, and one object seemed to change its owner 113 times. [Both were traced later](after-a-new-owner.md).
`adbfe750`, in 64 codegen units and beside compilers, gave 8.57 on seed 31.

## After urgent packets, quotes for copies and the new placement (dc15e7ef)

On the EPYC, where work comes out about 1.5 times dearer, in turn with a trial in which a rest lasts at least 32 µs for each packet of its batch.

| dc15e7ef → longer rests | p99 | Avoidable misses, % | CPU, µs | Bytes | Packets |
|---|---|---|---|---|---|
| Smooth, seed 3, 1 s | 10.26 → 37.3 | 1.5 → 2.6 | 367 → 328 | 820 → 813 | 1.56 → 1.58 |
| Smooth, seed 4, 1 s | 9.92 → 9.80 | 0.88 → 0.74 | 348 → 344 | 817 → 809 | 1.56 → 1.56 |
| Rough, seed 1, 2 s | 44.4 → 22.1 | 2.9 → 1.9 | 374 → 354 | 1,125 → 1,128 | 1.99 → 2.01 |
| Rough, seed 3, 2 s | 35.5 → 13.2 | 8.9 → 5.4 | 406 → 388 | 1,094 → 1,121 | 1.97 → 2.01 |

Before these three changes, the two smooth seeds gave 11.55 and 11.56 on [another EPYC](urgent-packets.md#in-turn). Both runs of seed 4, and the first of rough seed 3, had nodes over their eight cores. Seed 4's overseas snapshot reads had a p90 of 131 ms.

**The longer rests won three pairs of four.** They landed, and [were taken back](tuning-that-was-taken-back.md). The run that they lost shed 3,100 requests a second. The host withheld 1,356 s of processor time from it, against 11 at most from the others.

## With urgent packets ahead of their batch (668c1e2e)

A trial's build with the same behaviour, on smooth seed 3 over 1 s. It ran on an EPYC beside compilers, where client threads cost 132 µs a request, nearly twice a quiet Xeon's 68.
Rests of 0.6 ms for nodes that lend their links came after it, and gave 10.5: see [busy threads for links](busy-link-threads.md).

| Near writes, ms | p50 | p99 |
| --- | --- | --- |
| Measured | 5.6 | 10.9 |
| The limit: best path, a sync, five wake-ups | 3.9 | 7.8 |
| Beyond the path | 2.2 | 5.0 |

| A machine's p50 / p99, ms | Half of them | 90% | The last | Which |
| --- | --- | --- | --- | --- |
| A near write, by its owner | 5.09 / 7.20 | 6.40 / 10.24 | 11.26 / 14.21 | dxb2 / syd1 |
| Follower reports | 0.76 / 1.60 | 0.91 / 2.20 | 1.20 / 6.40 | fra3-0 / syd1-0 |
| Gateway awaits copies | 1.10 / 2.40 | 1.60 / 3.60 | 2.60 / 4.40 | akl3-0 / lon7-0 |
| Gateway sends | 0.22 / 0.64 | 0.26 / 0.70 | 0.31 / 140.03 | syd6-0 / hnl1-0 |
| Owner replies | 1.20 / 7.30 | 1.80 / 14.01 | 50.02 / 110.02 | hnl1-0 / osa3-0 |
| Packet waits | 0.05 / 0.32 | 0.07 / 0.45 | 0.18 / 0.99 | fra3-0 / fra3-0 |
| Round is held up | 0.00 / 0.21 | 0.00 / 0.34 | 0.00 / 0.43 | yyz5-0 / fra3-0 |
| Round works | 0.13 / 0.53 | 0.15 / 0.64 | 0.25 / 0.96 | mil4-0 / fra3-0 |
| Sync | 0.38 / 0.61 | 0.40 / 0.72 | 0.48 / 1.00 | fra3-0 / fra3-0 |

| Machines | Threads | Cores | Computing | Sending | Receiving | Disk | Waking | Waiting for work |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The calmer 90% | client | 0.98 | 31% | 4% | 1% | 0% | 2% | 63% |
| The calmer 90% | copies | 0.14 | 14% | 0% | 0% | 0% | 0% | 86% |
| The calmer 90% | driver | 0.79 | 72% | 0% | 0% | 1% | 6% | 21% |
| The calmer 90% | far-links | 0.11 | 8% | 2% | 0% | 0% | 0% | 89% |
| The calmer 90% | near-links | 0.65 | 49% | 9% | 4% | 0% | 5% | 34% |
| The calmer 90% | shard | 0.64 | 15% | 0% | 0% | 0% | 1% | 84% |
| The busiest 3 | client | 3.00 | 64% | 8% | 1% | 0% | 1% | 25% |
| The busiest 3 | copies | 0.18 | 18% | 0% | 0% | 0% | 1% | 82% |
| The busiest 3 | driver | 0.90 | 84% | 0% | 0% | 2% | 4% | 10% |
| The busiest 3 | far-links | 0.18 | 14% | 4% | 0% | 0% | 0% | 82% |
| The busiest 3 | near-links | 0.75 | 58% | 9% | 4% | 0% | 5% | 25% |
| The busiest 3 | shard | 1.25 | 30% | 0% | 0% | 0% | 1% | 69% |

A request took 424 µs of processor time, 818 bytes and 1.55 packets. No node used over 6.5 cores.

**The last ones are four owners in Amsterdam and Frankfurt,** with four fifths of the misses. They lead hot sales whose buyers are in two metros, and slow links are aimed at them.
At this cost of work even the median driver is 80% busy, and most nodes lend their links. A write waits for drivers and link threads twelve times, and no one wait stands out.

## At the end of the tuning (6d38835b)

Smooth seed 3 over 1 s, on twelve cores of an EPYC whose others were full, with the instrument of `b0f5fb7a`. That build gave 5.4 / 10.73 in the same way, two hours before. **So the last tuning did not move this seed.**

| Near writes, ms | p50 | p99 |
| --- | --- | --- |
| Measured | 5.6 | 10.7 |
| The limit: best path, a sync, five wake-ups | 3.9 | 7.7 |
| Beyond the path | 2.2 | 4.8 |

| A machine's p50 / p99, ms | Half of them | 90% | The last | Which |
| --- | --- | --- | --- | --- |
| A near write, by its owner | 5.21 / 7.29 | 6.30 / 10.24 | 9.21 / 20.99 | lis1 / gru4 |
| Follower reports | 0.85 / 1.70 | 0.95 / 2.40 | 1.40 / 3.70 | ams6-0 / mad1-0 |
| Gateway awaits copies | 1.10 / 2.60 | 1.50 / 3.50 | 2.60 / 4.30 | akl3-0 / lon7-0 |
| Gateway sends | 0.28 / 0.79 | 0.33 / 0.85 | 0.42 / 0.99 | mil2-0 / mil2-0 |
| Owner replies | 1.30 / 7.60 | 2.00 / 13.01 | 50.02 / 100.03 | hnl1-0 / fra2-0 |
| Packet waits | 0.05 / 0.34 | 0.07 / 0.52 | 0.19 / 1.00 | fra3-0 / sin4-0 |
| Round is held up | 0.00 / 0.23 | 0.00 / 0.35 | 0.00 / 0.44 | yyz5-0 / nyc2-0 |
| Round works | 0.13 / 0.66 | 0.15 / 0.77 | 0.24 / 1.00 | mil2-0 / fra3-0 |
| Sync | 0.39 / 0.63 | 0.41 / 0.76 | 0.49 / 1.10 | fra3-0 / fra3-0 |

| Machines | Threads | Cores | Computing | Sending | Receiving | Disk | Waking | Waiting for work |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The calmer 90% | client | 0.94 | 29% | 3% | 1% | 0% | 2% | 65% |
| The calmer 90% | copies | 0.14 | 14% | 0% | 0% | 0% | 0% | 86% |
| The calmer 90% | driver | 0.77 | 70% | 0% | 0% | 1% | 6% | 23% |
| The calmer 90% | far-links | 0.11 | 8% | 2% | 0% | 0% | 0% | 89% |
| The calmer 90% | near-links | 0.62 | 46% | 8% | 3% | 0% | 5% | 37% |
| The calmer 90% | shard | 0.62 | 15% | 0% | 0% | 0% | 1% | 84% |
| The busiest 3 | client | 2.32 | 50% | 5% | 1% | 0% | 2% | 42% |
| The busiest 3 | copies | 0.22 | 22% | 0% | 0% | 0% | 0% | 78% |
| The busiest 3 | driver | 0.90 | 84% | 0% | 0% | 2% | 5% | 10% |
| The busiest 3 | far-links | 0.29 | 19% | 8% | 1% | 0% | 1% | 71% |
| The busiest 3 | near-links | 0.87 | 64% | 16% | 4% | 0% | 4% | 13% |
| The busiest 3 | shard | 1.55 | 37% | 0% | 0% | 0% | 1% | 61% |


## Two runs of dc15e7ef on the Xeon

Both are over 3 s with checkpoints. Seed 31 ran beside other work, and seed 3 on twenty quieter cores.

| | p50 / p99 | Beyond the path, p99 | CPU, bytes and packets a request |
|---|---|---|---|
| Seed 31 | 4.50 / 8.14 | 2.89 | 257 µs, 820, 1.61 |
| Seed 3 | p99 of 8.52 | 2.39 | 222 µs, 831, 1.64 |

So the same hard seed takes 8.5 on one machine and 10.3 to 10.7 on another, where all work comes out 1.6 to 1.8 times dearer at the same K. K was never fitted on the EPYC.

## Before the collapses were mended (2334549d)

Seed 8312, whose ids now follow from it, over 2 s with checkpoints, on a quiet 32-core EPYC. `b0f5fb7a` gave 140 ms there.

| Near writes, ms | p50 | p99 |
| --- | --- | --- |
| Measured | 4.9 | 10.2 |
| The limit: best path, a sync, five wake-ups | 3.7 | 7.7 |
| Beyond the path | 1.7 | 5.4 |

| A machine's p50 / p99, ms | Half of them | 90% | The last | Which |
| --- | --- | --- | --- | --- |
| A near write, by its owner | 4.58 / 6.56 | 5.54 / 9.15 | 8.89 / 11.71 | lis1 / ams7 |
| Follower reports | 0.66 / 1.50 | 0.74 / 2.20 | 1.80 / 4.60 | ams7-0 / ams7-0 |
| Gateway awaits copies | 0.94 / 2.20 | 1.20 / 2.90 | 2.50 / 6.00 | akl3-0 / ams5-0 |
| Gateway sends | 0.22 / 0.58 | 0.25 / 0.65 | 0.55 / 2.50 | ams7-0 / ams7-0 |
| Owner replies | 1.10 / 6.40 | 1.40 / 12.01 | 49.02 / 100.03 | hnl1-0 / los1-0 |
| Packet waits | 0.04 / 0.30 | 0.06 / 0.38 | 0.21 / 2.30 | ams7-0 / hnl1-0 |
| Round is held up | 0.00 / 0.16 | 0.00 / 0.22 | 0.00 / 0.46 | yyz5-0 / ams7-0 |
| Round works | 0.10 / 0.45 | 0.11 / 0.55 | 0.33 / 1.20 | ams7-0 / ams7-0 |
| Sync | 0.35 / 0.53 | 0.37 / 0.60 | 0.61 / 1.40 | ams7-0 / ams7-0 |

| Machines | Threads | Cores | Computing | Sending | Receiving | Disk | Waking | Waiting for work |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The calmer 90% | client | 0.75 | 20% | 3% | 0% | 0% | 1% | 76% |
| The calmer 90% | copies | 0.13 | 13% | 0% | 0% | 0% | 0% | 87% |
| The calmer 90% | driver | 0.71 | 63% | 1% | 0% | 1% | 6% | 29% |
| The calmer 90% | far-links | 0.09 | 7% | 2% | 0% | 0% | 0% | 91% |
| The calmer 90% | near-links | 0.48 | 41% | 11% | 3% | 0% | 5% | 40% |
| The calmer 90% | shard | 0.48 | 11% | 0% | 0% | 0% | 1% | 88% |
| The busiest 3 | client | 1.77 | 38% | 4% | 0% | 0% | 2% | 56% |
| The busiest 3 | copies | 0.39 | 39% | 0% | 0% | 0% | 1% | 61% |
| The busiest 3 | driver | 0.88 | 82% | 0% | 0% | 1% | 5% | 12% |
| The busiest 3 | far-links | 0.35 | 22% | 11% | 2% | 0% | 1% | 65% |
| The busiest 3 | near-links | 0.91 | 63% | 17% | 7% | 0% | 4% | 9% |
| The busiest 3 | shard | 1.54 | 37% | 0% | 0% | 0% | 1% | 62% |

A request took 340 µs and 1.57 packets. **The last one is `ams7`, with 95% of the misses, for more work:** both of Amsterdam's sales had taken refuge there, and its thread for near links was 97% busy.
The cliffs were elsewhere: 1.6 s with [a site lost](a-lost-site-at-peak.md), and 1.3 s on [shared hosts](shared-hosts.md). The rough seed 55071 took 11.9, and 2.9% missed.

## After that (51b644a2)

With [hot objects that stay apart](hot-objects-stay-apart.md) and [lighter owners](lighter-owners.md). The same run, on another machine.

| Near writes, ms | p50 | p99 |
| --- | --- | --- |
| Measured | 4.9 | 8.7 |
| The limit: best path, a sync, five wake-ups | 3.9 | 8.3 |
| Beyond the path | 1.5 | 3.3 |

| A machine's p50 / p99, ms | Half of them | 90% | The last | Which |
| --- | --- | --- | --- | --- |
| A near write, by its owner | 4.61 / 6.62 | 5.50 / 8.64 | 8.83 / 18.05 | lis1 / ams5 |
| Follower reports | 0.71 / 1.50 | 0.82 / 2.10 | 0.93 / 10.01 | lax7-0 / tyo5-0 |
| Gateway awaits copies | 0.90 / 2.20 | 1.20 / 2.70 | 2.50 / 4.30 | akl3-0 / lax8-0 |
| Gateway sends | 0.27 / 0.70 | 0.35 / 0.77 | 0.38 / 0.87 | gru7-0 / ams6-0 |
| Owner replies | 1.10 / 6.10 | 1.40 / 12.01 | 49.02 / 50.02 | hnl1-0 / hnl1-0 |
| Packet waits | 0.04 / 0.26 | 0.05 / 0.37 | 0.07 / 1.30 | lax3-0 / dfw5-0 |
| Round is held up | 0.00 / 0.05 | 0.00 / 0.07 | 0.00 / 0.12 | yyz5-0 / ams6-0 |
| Round works | 0.07 / 0.69 | 0.08 / 0.76 | 0.53 / 0.91 | ams5-0 / ams5-0 |
| Sync | 0.35 / 0.51 | 0.36 / 0.60 | 0.39 / 0.75 | man4-0 / ams6-0 |

| Machines | Threads | Cores | Computing | Sending | Receiving | Disk | Waking | Waiting for work |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The calmer 90% | client | 0.60 | 19% | 3% | 0% | 0% | 1% | 77% |
| The calmer 90% | copies | 0.13 | 13% | 0% | 0% | 0% | 0% | 87% |
| The calmer 90% | driver | 0.79 | 66% | 6% | 2% | 1% | 5% | 21% |
| The calmer 90% | far-links | 0.08 | 6% | 1% | 0% | 0% | 0% | 92% |
| The calmer 90% | near-links | 0.07 | 19% | 4% | 2% | 0% | 3% | 72% |
| The calmer 90% | shard | 0.36 | 17% | 0% | 0% | 0% | 1% | 82% |
| The busiest 3 | client | 1.43 | 36% | 4% | 1% | 0% | 2% | 57% |
| The busiest 3 | copies | 0.30 | 30% | 0% | 0% | 0% | 0% | 70% |
| The busiest 3 | driver | 0.92 | 84% | 1% | 0% | 1% | 6% | 8% |
| The busiest 3 | far-links | 0.25 | 16% | 7% | 1% | 0% | 1% | 75% |
| The busiest 3 | near-links | 1.14 | 40% | 11% | 3% | 0% | 4% | 43% |
| The busiest 3 | shard | 1.44 | 35% | 0% | 0% | 0% | 1% | 64% |

A request took 269 µs and 1.38 packets, and 0.07% missed. **The last ones are still Amsterdam's owners, for more work:** `ams6` and `ams7` have drivers at 96 and 93%.

### The machine matters more than the build

Three machines of one kind ran these. The cost of client threads shows roughly how dear each made work, at the same K. A star marks a run in doubt, since a node passed its eight cores.

| Machine | Build | Seed | Client threads, µs | A request, µs | p99 | Shed |
|---|---|---|---|---|---|---|
| First | `2334549d` | 8312 | 99 | 340 | 10.2 | 0 |
| Second | `fdca7e54` | 19303\*, 21370, 59989\*, 58415\* | 125 to 135 | 404 to 442 | 10.9, 10.0, 10.2, 10.7 | 8 in the second |
| Second, later | `51b644a2` | 8312\* | 152 | 495 | **49** | 151 |
| The same, with a site lost | `51b644a2` | 8312\* | 153 | 504 | **1,462** | 23,000 |
| Third | `51b644a2` | 8312 | 80 | 269 | **8.65** | 0 |

We left the second machine after those two runs, and before two more fresh seeds. So the last row was chosen after the others were seen, and **the gain from 10.2 to 8.65 is partly the machine's.** [Side by side](lighter-owners.md#at-full-size) it is 0.1 to 0.6. No canary ran, which was a mistake.

### What stands in the way

**A hot owner's one driver.** It is 93 to 96% busy on the cheapest machine, and 99 to 100% on the dearest, where the hard seed falls off a cliff. Its profile is flat, and its links, turns and clients have threads of their own already.
The same thread is the gap on shared hosts, where a write meets a stalled driver six times. More slack needs a second driver in a node, or a second node in a hot site.
