# One cadence for a node, and a thread for its links

**Problem.** At a site's peak the driver was 95% busy, and still at twice that. About 45% of all CPU did not depend on what a batch held:
writes to clients 11%, the log's thread 12%, the flush 6%, writes to links 5%, reads 4%, and waking, timers and `epoll` 6%.
[Departures](pacing.md) held packets back but not rounds, so the thread filled itself with rounds. The rest of the profile is flat.

Figures are single runs of 4 or 5 s with one node a site, and dots part separate runs. Times are near writes' p50 and p99 in ms, after requests/s for each core.
*Zen 4* was shared with other work. *Zen 3* ran nothing else, but its host was contended in many runs. Differences under 10% are noise.

## Resting

A busy node now sleeps between batches, where no socket can wake it. That replaced the departures, the entry that stayed open for them,
and `driver/batch.rs`. The simulator runs the same `Cadence`.

| `site-peak` | Zen 4 | Zen 3 |
|---|---|---|
| Before | 7,242; 4.6, 17.2 | About 7,000, at a p99 of 11.4 |
| A fixed period of 0.4, 0.6 and 0.9 ms | 10,256; 5.3, 24.2 · 10,644; 5.7, 8.7 · 12,314; 7.0, 11.7 | |
| **160 µs for each packet, up to 0.64 ms** | | 7,540; 5.9, 8.9 · 7,008; 6.3, 9.9 |
| 200 µs, up to 0.8 ms | | 7,893; 6.5, 9.9 · 7,412; 6.9, 10.6 |
| The same, but a finished sync ends the rest | | 7,980; 6.3, 10.0 · 7,704; 6.5, 10.0 |
| 250 µs, up to 1 ms | | 8,480; 7.3, 11.0 |

I expected Zen 4's gain of 45% everywhere. But Zen 3 needs most of the period for the requests themselves, and even in overload, with almost no packets,
it serves only 10,000 to 14,000 for each core. Longer rests broke 10 ms, and 200 µs also failed a story's limit of 5 ms. None of the rivals was committed but the next.

At first (`4d8a64f`) packets came from a bucket, so a node under 6,250 a second never rested. Now any over 2,000 does, which wins back
most of what the commit in three hops cost at a light load. It takes some of that commit's latency: the p50 at peak rose from about 6.1 to 6.7.

| `peak-10`, Zen 3 | For each core | Packets a write | p50 |
|---|---|---|---|
| The release | 3,234 · 3,122 · 2,985 · 3,013 · 3,179 | 6.7 to 6.8 | 5.0 to 5.4 |
| A bucket | 2,787 · 2,845 | 7.2 | 4.2 to 4.4 |
| **Resting from 2,000 packets/s** | 2,895 · 3,025 · 3,057 | 6.4 to 6.8 | 5.1 to 6.1 |

The first trial slept while clients' tasks were still queued, and the register load collapsed to a p50 of seconds with the thread half idle. So the driver sleeps only
after a pass of the runtime that found next to nothing to run.

## The open batch came back

I deleted it for the second time (`4d8a64f`), and was wrong again. Clients that wait for each answer send nothing during a rest. With 64 of them on shape B, Zen 3:

| | Requests/s for each core |
|---|---|
| The release | 14,050 · 9,149 · 13,497 |
| Rests alone, and with rests of up to 1.6 ms | 8,348, and 9,853 |
| **A batch that stays open while requests come** | 10,436 · 10,437 |

It is now part of the cadence, and acts only where sites are under 1 ms apart. Shape B is still a quarter dearer than the release's, and I did not find why.
etcd was not run beside it, but gave 1,322 on such a machine, so **ten times etcd does not hold**.

## Threads

On separate machines with thirty sites, drivers were full with rounds of 1.0 to 1.25 ms, under the 1.5 that started a worker. The limit now follows from the
node's distance to its neighbours. Its floor was 0.75 ms at first (`c476a75`), which a site's peak often reached: 5,379 to 6,939 for each core, and no better p99.
When clients leave the driver, the links do too.

| Zen 3 | No other thread | Workers | Workers and the links' thread |
|---|---|---|---|
| Five sites at twice peak | 13,729; 17.6, 102 | 8,315; 9.0, 14.2 · 8,062; 9.7, 16.1 | 7,355; 13.2, 24.9 · 6,974; 9.6, 16.6 |
| Its busiest driver | 100% | 92% | 80 to 82% |
| One object at 50,000 writes/s, ten sites | The release: 9,681; 6.9, 12.5 | 10,158; 7.5, 68 | 9,239; 6.3, 10.7 |
| Its driver | 99% | 95% | 84% |

So the links' thread takes a tenth off the driver for a tenth more CPU. It helped the one run with nine peers and none with four.
Making workers rest 0.3 ms between passes gained 1 to 10% and no latency, and was dropped.

On thirty 8-core machines at 250,000 requests/s, with a bare round trip of 2 ms and syncs of 1.1 ms, the threads cut the p99 and the rest did not.
So a node no longer rests while its links have a thread. The links' thread was not switched off by itself there.

| One run each, near `5dd054f` | p50, p99 | For each core | Packets a write |
|---|---|---|---|
| The release, one node a site | 8.7, 34 | 7,577 | 3.7 |
| Neither rests nor threads | 13.8, 74 | 7,473 | 2.5 |
| Rests and threads | 11.6, 28.5 | 5,015 | 2.75 |
| **Threads and no rests** | 8.4, 25.6 · 9.5, 22.6 | 5,273 | 3.9 |
| Two workers, with rests and without | 10.7, 22.8, and 8.9, 53 | 4,743 and 4,279 | 2.8 and 4.0 |

Three times the peak still collapses: a p99 of 1.7 to 4.6 s, and once 0.28. One object does not take 100,000 writes/s. In both the driver is full of the core's own work,
so only spreading shards over threads would help, and that is not built. Snapshot reads cannot simply run elsewhere: while one holds a layer, the next write to it copies it.
A [later measurement](cold-turns.md) found a smaller remedy for the collapse.

## Where it ended

At `6a023f0` with `codegen-units = 1`, on Zen 3, in turn with the release. With four nodes a site the release fills the machine, and its generator was 2 ms late.

| | The release | Now | |
|---|---|---|---|
| `site-peak`, for each core | 2,704 · 2,653 · 2,630, with four nodes a site | 7,970 · 6,524 · 7,896 | 2.4 to 3.0 times. The low run started threads |
| Its p99 | 17.7 · 15.8 · 15.1 | 9.8 · 10.6 · 11.3 | Mostly over 10 ms |
| `peak-10`, for each core | 3,127 · 3,091 · 3,134 | 3,272 · 3,169 · 3,262 | No dearer, with as many packets |
| Its p99 | 8.4 · 8.4 · 8.5 | 7.6 · 8.1 · 7.6 | 0.9 times, and the target is 0.75 |
| `register-http2`, for each core | 17,344 · 19,617, in other sittings | 17,502, and 13,285 in a sitting where it started threads | |

The release with four nodes gave 3,150 in earlier sittings, against which this is 2.1 to 2.5 times.

## Small things

| | |
|---|---|
| Reading the charter in each turn | 0.2% of the profile. Left |
| `codegen-units = 1` | On, by [the earlier figures](threads.md#what-a-request-costs). CI builds no release |
| Fat LTO too | 4 to 7% in two pairs and a loss in a third, for a build of 286 s against 161, and 90 with neither. Not on |
