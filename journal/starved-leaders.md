# Which neighbour has time for a shard

**Problem.** In two of three rough minutes on thirty machines, one node made 35 rounds a second and shed calls for about 8 s. It led a busy sale while its host withheld three cores.
It had five neighbours with rounds of 0.5 ms, and handed none of them a shard.

**Cause.** A neighbour counted as calm only if its busiest thread ran for under 70% of the time. A driver with time to spare makes more rounds, so at an ordinary peak nearly every one of the thirty ran for 74 to 88%.
We had written that down in the page on metrics, and the rule ignored it. On one machine drivers are quicker, and it never showed.
The starved node also looked *less* busy than its neighbours, at 42 to 56%, since only the time that it ran was counted.

| Option | |
|---|---|
| Raise the 70% | A shard thread's share is real, and a driver's says nothing at any level |
| Treat it as a [limp](limping.md) | That counts only stalls of 15 ms, and gives up every shard. These are thousands of short ones |
| Count a gateway's own requests as work | Neighbours have about as many, so it would only make handovers rarer. Not built |
| Weigh a node's work by the time that is withheld from it, so that even its only busy shard goes | Built, and in the runs below. An idle neighbour is never seen to starve, so where all are starved alike a hot shard went round them. A model tester saw ten changes of owner in 40 s. Removed |
| **Discount a driver's share while its rounds are under 1 ms, and count withheld time as part of a round** | Chosen |

A node also acts at a mean wait of 1.5 ms, where it took 3 ms in ten samples in a row.

## Figures

Thirty 8-core machines, the rough on-sale at peak for 30 s, each seed with both builds in turn. The bare hops and syncs took 3.9 ms at p50 and 12.7 at p99.

| Seed | Before, p50 / p99 in ms | After | Shards handed over |
|---|---|---|---|
| 71 | 12.2 / 60 | 10.4 / 43 | 0, then 1 |
| 72 | 13.9 / 87 | 13.0 / 80 | 0, then 4 |
| 73 | 10.7 / 60 | 12.1 / 45 | 0, then 0 |

All three look better, but the third gained as much with no handover. So **these runs show that the rule now acts, and no gain.** None of the six met a machine as starved as before.
The evidence for the cure is three stories in `windows.rs`.
