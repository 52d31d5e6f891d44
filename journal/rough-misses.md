# What the rough on-sale's near requests still miss 10 ms by

The target is that under 0.5% of near writes, refusals and owner reads miss avoidably. It is **still missed** on `rough-30.json`.
Figures are from the simulator, in % of near requests, unless they say otherwise.

## Method

`--history` now gives each miss its second and the slow links of that moment. A script then worked out the least network time by the owner that answered, and by the best one.
That tells a badly placed leader from noise and from a hard fault, which the benchmark's own causes do not.

## Three faults that were mended

| Cause | How it showed | Rule |
|---|---|---|
| A keyed first write's object waited for a probe, and its next request crossed to the registrar again | `move` was 0.8% of writes on every topology, each one ocean's round trip | The write carries its gateway's time. An object that does wait tells its caller's site where it went |
| With two nodes a site, nobody vouched for the site of a request that went by a holder | `move` and `unborn` were twice those of one node a site | Such a request changes lane before it leaves its site |
| A follower whose link had been slow was shunned until the next write | Reads in a metro of three took 35 to 52 ms for seconds after the link had healed | A latency that no entry has renewed for 500 ms yields to any prompt answer |

The first came with the [check of times before a move](measured-outages.md). It asked whether the client had stamped the write, which is not on the wire, so at a registrar the answer was always no.
No story had a first write with a key. My first mend told the whole neighbourhood of each waiting birth, and a full network's p99 after a surge rose from 60-150 ms to 110-220.

Seeds and drawn topologies that nothing was tuned on, at 3,000 requests/s for 30 s. *Before* is `4866c411`. *After* is `36de64b8`, which lacks the third mend, has the quick probes that were later removed, and also has other work, such as racing followers.

| | Writes | Refusals | Owner reads | Writes' p99, ms |
|---|---|---|---|---|
| `rough-30.json`, before | 2.22 · 2.17 · 1.91 | 0 · 1.7 · 2.3 | 2.56 · 1.92 · 2.00 | 88 · 78 · 81 |
| After | 0.97 · 1.10 · 0.94 | 0 · 1.7 · 2.3 | 1.55 · 0.72 · 0.78 | 12.5 · 10.2 · 10.5 |
| 30 sites from seed 9417, before | 1.42 | 1.1 | 1.39 | 111 |
| After | 0.18 | 1.1 | 0.09 | 6.0 |
| 30 from seed 9418, two nodes each, before | 1.27 | 0.7 | 5.46 | 108 |
| After | 0.60 | 0.7 | 4.66 | 94 |

A run has only about 160 refusals, so one miss is 0.6%.

## What is left

The three runs on `rough-30.json`, with 51,000 near writes and refusals:

| Avoidable misses | Count | |
|---|---|---|
| In the first 0.7 s after the slow links change | 206 | Hedges, and handovers that hold a shard for 15 to 30 ms |
| Jitter and loss, on a path of under 7.3 ms | 136 | Many have members that are worse placed than the floor's followers, which may be any two sites |
| The floor is 7.3 to 8.5 ms | 78 | Four hops and a sync take more than the rest, whoever leads |
| An ocean away | 63 | A rush's first round trips, carts that a stray created, an overseas buyer's second request |
| The leader is over 7.3 ms away, and another site is not | 33 | Too few users to be worth a handover, or that site is no member |

**An owner read's floor is zero, but it needs a [roll call](roll-calls.md).** So wherever slow links put a write out of reach, every read misses avoidably. That is 364 of about 900 reads
in those runs, and most of the 4.66% in the topology with three metros of three. Only reads on a lease would mend it, and those rest on a clock.

## What each remedy gains

Metros cut out of `rough-30.json` (Europe, the eastern United States, Japan), with 5% of links slow and the model of CPU, at 2,500 requests/s for 24 s. One seed, on which they were tuned; I take differences under a tenth for noise.
The losers are in the commit "Try a spare follower and other measures of lateness, chosen by variables".

| | Writes | Mean of reads | Cost | |
|---|---|---|---|---|
| None | 2.45 · 2.17 · 4.55 | 1.26 | | |
| Probes every 50 ms | 2.50 · 2.30 · 3.79 | 1.27 | 2% more packets | Built in `92e7fb85` and removed. Misses go on for up to half a second after a link heals, but it broke the rule that an unused link is not probed, and real processes showed no gain |
| The leader syncs at once for every three-hop write | 2.36 · 1.74 · 4.08 | 1.29 | 5 to 8% more syncs | Kept only for writes that are expected to take 6.5 ms |
| A node is busy from 5,000 packets/s, not 2,000 | 2.35 · 1.71 · 2.65 | 1.25 | 6% more CPU | Not confirmed on real processes |
| A third follower, where a second try would be too late | 2.67 · 2.72 · 4.92 | 1.04 | 27% more packets | Lost |
| Leaders are chosen as if reads took as long as writes, and 1 ms sooner | 2.75 · 1.86 · 7.49 | 1.85 | | Lost |
| A handover must spare 2% of requests, not 5 | 2.58 · 2.20 · 4.30 | 1.39 | | No gain |

The three remedies at the top together took a second seed from 1.77 · 1.61 · 1.34 to 1.25 · 0.96 · 0.87. Placing objects by three hops in place of four changed nothing on either seed.

I had expected most of the third follower. Its packets make nodes rest, and with no rests it did help, by 17% for writes and 30% for reads. Counting reads as writes kept Osaka's shards at home, since every leader then seemed late.

## Real processes

Thirty nodes on 28 cores, at 10,000 requests/s for 18 s. Counts of near writes and refusals that missed avoidably, of about 34,000. Each is one run, of a trial build with the first mend.

| | Seed 801 | Seed 802 |
|---|---|---|
| No remedy | 8,292, on a starved host | 217 |
| Probes and syncs | 1,805, on a starved host | 210 |
| And busy from 4,000 packets/s | 1,008 | 206 |
| Probes and syncs, a third follower and no rests | 645 | 177 |

So about 0.6% with a kind seed and 2 to 3% or more with a hard one. The host grew quieter through the runs of seed 801, so they rank nothing, and seed 802 shows no gain from probes and syncs.

## The cost of a rough request

The release served less than half as many rough requests for each core as smooth ones. On one metro at peak, with five cores a node, this build served 4,500 rough and 4,770 smooth, at 2.42 and 2.49 packets a write.
That is one run each, on a contended host, with no release beside it. The simulator finds no gap either: 2.9 and 3.0 packets. So the traffic was not the cause. The likely one is the release's adaptive threads,
which have been deleted, but I did not prove that.

## A second look: the path and what is added to it

`scripts/misses` sorts a history's misses by the least network time that their owner left, and by the time since the slow links changed.
Thirty real nodes on a quiet 32-core machine, at `8770f939`, 10,000 requests/s for 18 s, no link-time optimisation. Near writes missed avoidably in 7.8, 5.8, 2.1, 3.2 and 2.5%.
The first three runs, with 100,000 near writes:

| Least network time by its owner | Misses | |
|---|---|---|
| Under 7 ms | 1,300 | A lost message, a hedge, a move or a handover |
| 7 to 9 ms | 2,900 | **The largest.** A real write takes about 2.3 ms beyond its path |
| Over 9 ms | 390 | No member is within reach, or the shard's other users keep its leader away |
| An ocean away | 170 | |
| The generator was late | 280 | |

I had expected the first 0.7 s of each spell to be the largest cause. It has 30% of the misses in 23% of the time.

A throwaway script then priced four simulated histories by a logistic risk of each path, to see what better choices could gain at all. Expected misses in %:

| Half of the requests miss on a path of | Leaders stay home | As they were | The best member, at once | The best of nine sites, with any followers |
|---|---|---|---|---|
| 7.6 ms, about as on those processes | 2.8 · 2.8 · 2.8 · 0.8 | 2.4 · 2.1 · 1.9 · 0.8 | 2.0 · 1.8 · 2.0 · 0.7 | 1.9 · 0.5 · 0.5 · 0.6 |
| 8.3 | 1.6 · 1.6 · 1.2 · 0.4 | 0.6 · 0.9 · 0.5 · 0.1 | 0.6 · 0.7 · 0.4 · 0.1 | 0.5 · 0.0 · 0.0 · 0.1 |
| 8.8 | 1.3 · 1.1 · 0.7 · 0.3 | 0.1 · 0.6 · 0.1 · 0.0 | 0.1 · 0.5 · 0.0 · 0.0 | 0.1 · 0.0 · 0.0 · 0.0 |

So **no choice of leaders reaches 0.5% until a write takes about 1.3 ms beyond its path,** and three hops' jitter is 0.5 of that. Leaders were already near their best.

### The remedies

The simulator with its model of CPU, `rough-30.json`, 4,000 requests/s for 18 s and 8,000 objects. Means of seeds 901 to 904, on which they were tuned. Its writes are 0.9 ms quicker than real ones,
so misses of 9 ms are counted too. Differences under 0.08 are noise. The commit "Try remedies for the rough on-sale's misses" has them all.

| Avoidable, % | Writes and refusals over 10 ms | Over 9 | Reads over 10 | Packets a write | |
|---|---|---|---|---|---|
| None | 1.16 | 2.92 | 0.74 | 29.6 | |
| A. Leaders ranked by the real risk, reads as writes, and home as soon as links heal | 1.19 | 2.53 | 0.75 | 29.5 | Kept |
| B. A third follower from 4 ms of network | 1.04 | 2.63 | 0.55 | 30.7 | Kept |
| Objects placed by three hops and that risk | 1.24 | 3.06 | 0.73 | 30.0 | Lost |
| A and B | 1.03 | 2.34 | 0.59 | 30.7 | |
| Those, and a hedge earned by 3 packets, not 50 | 1.06 | 2.47 | 0.61 | 30.7 | Lost |
| A, B, and a probe every 30 ms on a short detour | **0.95** | **2.25** | **0.58** | 30.8 | Kept |
| Those, and requests and replies by two paths on links of 3.5 to 8 ms | 0.96 | 2.32 | 0.57 | 31.9 | Lost |

The third follower lost above, at 27% more packets. It now costs 4%, since it is asked only if it could itself be in time.

Traces showed a request taking a detour of 14 ms while one of 5 was open, and I took that for links that flap after a loss. A log of every change of path had no flap at all. The link had healed, and the longest detours
carry the fewest packets, so they noticed up to 550 ms late. The new probes ride on packets that leave anyway.

In most other traces the one lost message was the leader's reply, or ahead of it on its link. A second path for it gained nothing overall. On New York's five sites at peak, on every link, it took writes from 1.3 to 1.7% and reads from 0.42 to 0.27.

**A quicker handover was not built.** It holds a shard for a drain, an election and a first commit. Votes that go straight to the successor, and serving before that commit, would take about 20 ms to 11.
Sixty handovers in 18 s, of shards with 1.5% of the requests each, then spare 0.05% of them. That is little for changing when a leader may serve.

### On fresh seeds

Real processes on a quiet 32-core machine, release builds in turn, one generator for both: `on-sale --rough --rate 10000 --seconds 30`, seeds 4471 to 4473.
`39c1fa68` has these remedies and much other work, such as shorter rests and cheaper calls. The remedies were not timed by themselves on real processes.

| Avoidable, % | Writes | Refusals | Owner reads | Writes' p50 and p99, ms | Requests/s a core | Packets a write |
|---|---|---|---|---|---|---|
| 7224fecd | 2.94 · 2.85 · 4.44 | 3.7 · 5.6 · 6.5 | 4.76 · 3.66 · 7.69 | 5.8, 13.1 · 5.7, 16.9 · 6.1, 12.0 | 1,070 to 1,107 | 19.6 to 20.1 |
| `39c1fa68` | 1.65 · 1.84 · 1.69 | 2.9 · 3.2 · 2.0 | 0.63 · 1.44 · 0.59 | 5.4, 12.8 · 5.3, 15.9 · 5.4, 10.7 | 943 to 945 | 22.8 to 23.6 |

The target is **still missed**, and at this low rate a request costs a seventh more than it did. The largest cause has changed. Missed writes of those runs, of 166,000:

| Least network time by its owner | 7224fecd | `39c1fa68` |
|---|---|---|
| Under 7 ms | 1,920 | 526 |
| 7 to 9 ms | 1,866 | 527 |
| Over 9 ms | 1,038 | **1,414** |
| An ocean away | 270 | 304 |
| The generator was late | 518 | 86 |

Paths over 9 ms are now half of the misses, and there are more of them than in the release. Those histories were not kept. In simulated ones, most were from a site that had lost its two nearest links and whose best owner was no member.
The rest were a few users whom a leader next door had left behind for the sake of the others, which may explain the rise. Neither gains from shorter waits: they need other members, or objects that move.

The simulator as above, on seeds 61 to 63, before and after the same work. Topologies are drawn by `scripts/draw-topology --sites 30`.

| Avoidable, % | Writes before | After | Refusals after | Owner reads after |
|---|---|---|---|---|
| `rough-30.json` | 0.36 · 3.16 · 1.58 | 0.23 · 2.76 · 1.12 | 0.8 · 6.2 · 0.7 | 0.08 · 2.10 · 0.62 |
| From seed 5521 | 0.75 · 0.21 · 0.24 | 0.56 · 0.20 · 0.27 | 0.8 · 2.1 · 0.7 | 2.37 · 0.11 · 2.26 |
| From seed 5522, two nodes a site | 0.64 · 0.70 · 0.47 | 0.46 · 0.55 · 0.44 | 1.5 · 3.1 · 1.9 | 0.27 · 3.70 · 0.27 |
