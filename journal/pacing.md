# Pacing busy links

The [cadence](cadence.md) has since replaced the departures.

A node batched only once its thread was full. Until then it sent all the packets that it could: 5.7 to 6.6 for each
write at a site's peak in the simulator, and 8.0 on thirty sites with [three hops](three-hops.md). Now its busy links send
together, at *departures* that each packet puts off by 125 µs, and an entry stays open until it can leave.

## The simulator pays for its work

`scripts/fit-cpu-costs` fits each node's CPU time to its counters, over five unlike loads. On a noisy Zen 3 machine a wake-up cost
75 µs, a packet 21 at each end, a request 37, a write 6 more, and a sync 125 on the log's thread. The fit is rough. It is out by 16% for
the median node and 55% for the worst, and one with only light loads gave 88, 6, 15, 17 and 105. It knows nothing of workers or bytes.

| Ten sites at 8,333 requests/s each | µs a request | Packets a write | Syncs | Near write p50, ms |
|---|---|---|---|---|
| Real processes, three runs | 135 to 138 | 2.7 to 2.8 | 0.46 to 0.52 | 6.0 to 6.6 |
| `simulated_sale --cpu`, two seeds | 138 and 140 | 3.3 | 0.65 | 5.1 |

## What it gains

One node a site. Simulated runs last a second. *Fast* machines cost 0.4 times a first guess of 20, 10, 45, 40 and 75 µs,
which leaves the thread idle most of the time. Figures with dots between them are separate runs.

| | Packets a write, unpaced | Paced | Near write p99 in ms, unpaced | Paced |
|---|---|---|---|---|
| Simulated, ten sites | 4.1 · 4.2 | 3.3 · 3.3 | 7.9 · 7.1 | 7.8 · 7.1 |
| Simulated, thirty | | 3.7 | | 9.4 |
| Fast, ten | 5.7, with reads riding | 3.9 | 4.8 | 5.5 |
| Fast, thirty | 8.0 | **4.6** | 5.6 | 6.3 |
| Real, ten | 3.2 · 3.1 · 3.2 | 2.7 · 2.8 · 2.8 | 10.3 · 11.0 · 9.8 | 11.4 · 9.5 · 8.9 |
| Real, one object at 20,000 writes/s | 1.8 · 1.6 · 1.7 | 1.3 · 1.3 · 1.3 | 5.9 · 6.2 · 38.5 | 12.3 · 6.5 · 6.6 |

So pacing bounds a node's packets, whatever its processor. That is free where the thread is nearly full anyway, and costs
0.7 ms where it is not. Under a cap of 10,000 packets/s, the worst of one object's 20,000 writes/s took 687 ms, and now takes under 15.

**It saves little CPU, and I had expected much.** The real on-sale gave 7,300 requests/s for each core, paced or not, and the release
with one node 7,300 to 7,800. Its syncs did not fall, and in the simulator the departures' timer adds a fifth to the wake-ups. Fewer rounds
would save more, but [cost latency](threads.md). The hot object gained 7 to 11% for each core and lost over a quarter of its syncs, and its owner
still takes 1.1 cores. On this machine neither the release nor this build kept up with 100,000 writes/s.

## Choices

All on ten fast sites, one seed each. The first three were timed with four hops, and none of the rivals was committed but the last.

| Tried | Result |
|---|---|
| A pause of 0.5 ms for each link by itself | 3.4 packets, 10.2 wake-ups and 9.4 ms, against 3.2, 8.8 and 9.1 with shared departures |
| A fixed time between departures | 0.3 ms gave 4.0 packets and 7.1 ms, and 0.6 gave 2.9 and 7.9. I chose a time for each packet, which follows the number of links |
| Relayed packets wait too | 0.1 fewer packets, for 0.2 ms |
| Reads and their answers wait up to 1 ms for a ride | 0.13 fewer packets, for 0.5 ms of the reads' p99 |
| Long links pause for a sixteenth of their round trip (`e6deb96`) | 4.67 packets against 4.68 on thirty sites, and 5 ms for far requests |

The pause on long links also hid a fault. An object that was deleted and created by turns from two continents kept just ahead of its
reads: for over 2 s in 29 of 30 seeds without the pause, and for 0.7 to 1.8 s with it. A shard now remembers which objects a chasing
request has missed, and does not send those off in one record.

With the open entry, one object's 4,000 writes in 0.4 s make under 2,200 entries, where they made 4,000. In overload it gave 6 to 8% more
for each core. Late followers, links' acknowledgements and news of commits still have their own waits for a ride.

**It does not replace the driver's rule for a [crowded node](per-core-cost.md#keeping-a-batch-open-kept).** I thought that it would, and deleted the rule
(`521f15b`). The closed-loop register load then gave 8,900 to 9,900 requests/s for each core against the release's 12,900 and 15,500, with
twice the packets. Other changes lay between the two, but a departure waits 0.6 ms at most and the rule 3 ms, so the rule is back. The real
figures above were taken without it.

## The core's share

In a profile of the simulated peak, flushes took 23% of the time, handling inputs 22% and turns 18%. Of the flushes' share, 6% went to
replicating for leaders and 4% to running tenures' gates, whether or not anything had happened to them. Both are now passed over unless something has.
That was not timed by itself. Each flush still looks at every replica, and no one of the cluster's clock, epochs, failed work or the clock survey
reached 1%.
