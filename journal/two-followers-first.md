# Sending to two followers first

## The problem

A commit needs two of four followers. Sending to all four is the simplest way to get the fastest two,
and makes a slow link free. But it doubles the packets and the followers' syncs, and those are what a
write costs.

## Options

1. **All four at once.**
2. **The two fastest at once**, the rest every 20 ms, and everyone when the commit is late.
3. The same, with the rest every **50 ms**.
4. That, and **entries spaced** at least 0.5 or 1 ms apart on each node, to fill batches.

Commit 8e5c565 has them all, chosen by `ROOST_FANOUT`, `ROOST_LAZY_MS` and `ROOST_SEAL_US`.

## Numbers

`scripts/bench on-sale --objects 20000 --seconds 6 --warmup 2`: ten nodes on one 32-core machine and one
disk, one link at 200 ms, fresh seeds, the range of three runs. Packets are all that nodes send each
other, forwarded requests included. No run had a wrong answer or an election.

At 20,000 requests/s:

| | Near p99, ms | p99.9, ms | Packets a write | Syncs a write | CPU of a node |
|---|---|---|---|---|---|
| All four | 17.0 to 26.0 | 47 to 52 | 9.98 to 9.99 | 2.81 to 2.87 | 79% |
| Two, rest at 20 ms | 8.06 to 8.18 | 10.9 to 13.7 | 7.05 to 7.14 | 2.31 | 69 to 71% |
| Two, rest at 50 ms | 8.03 to 8.92 | 11.1 to 16.5 | 6.83 to 7.04 | 2.23 to 2.28 | 68 to 69% |
| The same, spaced 1 ms | 8.36 to 9.60 | 12.9 to 17.6 | 6.71 to 6.82 | 2.21 to 2.31 | 67 to 69% |

At 80,000 requests/s every variant was saturated, at 6,860 to 6,970 requests/s for each core, with a p99
anywhere from 18 to 645 ms. Packets a write were 4.2 to 4.3 for all four, 3.4 to 3.5 for two, and 3.1 to
3.2 when spaced 1 ms. Syncs were 0.51 to 0.59 throughout.

With CPU to spare, the order of the tails reverses. These are from the shards' test rig, in simulated
time: round trips of 1.3 to 2.2 ms, an exponential delay of mean 0.3 ms on every message, 0.3 ms syncs, a
write every 2 ms for 60 s, and one of the two nearest links at 200 ms, changing every 3 s. Three seeds.

| | p50, ms | p99 | p99.9 | Worst | Messages a write | Syncs | Late commits |
|---|---|---|---|---|---|---|---|
| All four | 2.7 | 3.6 | 4.0 | 4.5 to 4.8 | 8.63 | 4.9 | |
| Two; late after a quarter more and 0.5 ms | 2.9 | 4.4 | 5.2 to 5.6 | 7.5 to 7.9 | 5.16 | 3.26 | 1.4% |
| Two; late by the link's jitter; fewer notices | 2.9 | 4.4 | 5.5 to 5.7 | 7.7 to 8.1 | 4.90 | 3.24 | 0.3% |

The last row came from counting on a loaded machine, where 5 to 12% of commits were late by the fixed
rule, and from seeing that a follower with a steady flow of entries needs no separate notice of commits.
On that machine the noise hid any difference between the two.

## The choice

Two first, the rest at 20 ms, no spacing. It gives up 0.8 ms at p99 on an idle machine, and saves over 40%
of the shards' messages and a third of their syncs.

We expected sending to all four to have the better tail on real processes too. There it was worse by two
to three times. The likely cause is that busier nodes queue, but we did not trace it.

We also expected spacing to save much of the CPU under load. It saved next to none, because a busy node's
loop already takes about that long and so batches by itself.

## The leader's own sync

Thirty nodes at peak ask one disk for 30,000 syncs a second, which is all that it can do. A third are leaders syncing
their own entries, at once, though nothing needs that copy until two followers have answered, some 2 ms later. Meanwhile
the node usually has to sync as a follower anyway. Commit `befe60d` has three ways, chosen by `ROOST_TRY_EAGER` and
`ROOST_TRY_REST`. Thirty sites at peak on a saturated 32-core Zen 3 machine, three runs each:

| | p99, ms | Syncs a write |
|---|---|---|
| The leader syncs at once | 17.9 · 17.8 · 23.3 | 1.29 · 1.24 · 1.55 |
| **It waits for a ride, until two syncs' time before the answers are due** | 19.2 · 20.8 · 26.1 | 1.19 · 1.10 · 1.34 |
| That, and the disk rests for half a sync's time after each | 21.9 · 20.7 · 20.0 | 0.98 · 0.96 · 1.09 |

There, waiting was worse in all three runs: a late timer on a machine with no idle core is a late commit. It was kept for
what it does once nodes have [a core each](one-core-each.md). In one pair of runs on the Zen 5 machine it gave 2.06 syncs a
write against 2.49 and 5% more for each core, at a p99 of 9.07 against 8.95 ms and a p99.9 of 11.5 against 12.6. Resting
saved more syncs, but adds its pause to every commit on a disk that nobody shares, and was dropped.

## All four, when writes are rare

A node that writes ten times a second gains no batch by holding an entry back for 20 ms. So we tried sending to all four
whenever nothing else was waiting. In the simulator on 240 sites at 10,000 requests/s (two seeds), the p99 did not move,
and the p99.9 went from 10.2 to 9.7 ms and from 11.3 to 11.3. Packets rose from 17.2 to 19.2 a write, since those followers
then need a notice of the commit, which the late entry used to bring. It was three lines, and was not kept.

## All four, when a shard is busy

A bare program that makes only the hops and syncs was far worse on separate machines with two fixed followers than with all four. So we timed that again. The commit "Choose ways to sync and to ask followers" has the switches.

One metro at peak with no slow links, on a quiet 32-core machine. Six shuffled runs of 4 s each, with the median and the range:

| Near writes, ms | p50 | p99 | Packets and syncs a write | Requests/s for each core |
|---|---|---|---|---|
| Two first | 7.26 | 10.13 (9.71 to 10.63) | 2.55, 0.43 | 6,210 |
| Entries to all four, and reports from two | 7.27 | 10.44 (10.22 to 10.62) | 2.58, 0.45 | 6,230 |
| Entries and roll calls to all four, and reports from all | 7.08 | 9.70 (9.62 to 9.95) | 2.59, 0.45 | 6,300 |

We had expected the second row to help. It is worse, probably because a commit is then seldom late at the leader, so a gateway's two reporters are seldom relieved.

In the simulator, with jitter, loss, slow links and its model of CPU, on two seeds:

| | Near writes over 10 ms, % | Packets a write | CPU for a request, µs |
|---|---|---|---|
| One metro at peak, two first | 2.3, 2.3 | 2.89, 2.88 | 101 |
| All four | 1.0, 1.1 | 2.94, 2.92 | 99 |
| `rough-30` at 10,000 requests/s, two first | 4.1, 9.2 | 22.4, 22.9 | 970, 962 |
| All four | 4.9, 10.1 | 32.4, 32.9 | 1,195, 1,186 |

So all four are free on a busy node, which sends each peer a packet in every batch anyway, and dear on a quiet one. **The first rule**: a shard's near followers race while it has more than a request or an entry
each millisecond. With it, and a later model of CPU:

| Near writes over 10 ms, %; packets a write | Two first | The rule |
|---|---|---|
| One metro at peak | 1.03, 1.33; 2.93 | 0.45, 0.58; 2.96 |
| One metro at half of that | 0.46, 0.38; 5.90 | 0.38, 0.34; 6.08 |

A story then failed in which one gateway, the leader itself, writes 5,000 times a second: its longest wait passed 5 ms. That node had no other packets for two of its followers, so the race doubled
them. **The rule that stayed** counts only requests from other sites, from 250 a second for a shard. The tables above were not made again with it.

The simulator charges nothing for a message within a packet. In a profile of real nodes with one full core each, consensus, routing and encoding took 19.0% of the time with the race and 18.1% without.
Whether it gains more on separate machines, as the bare program did, is still to be measured.

## Not built

When a client's link to the owner is slow, the way round and the commit come to 8 or 9 ms before any work. Followers could
acknowledge straight to the gateway, which would then release a provisional reply. That takes one crossing off the path, and
costs two packets a write and a second place that decides what is durable. It has [since been built](three-hops.md).
