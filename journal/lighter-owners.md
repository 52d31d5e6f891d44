# Lighter owners

All times are [dilated](full-size.md), in milliseconds, on quiet 32-core EPYCs, in builds of 64 codegen units. Each figure is one run of 1 s with no checkpoints, and every answer was right. A model did this work.

## The problem

Hard seeds took 10.1 to 11.6 at p99, nearly all of it at two owners whose one thread for near links was 95% busy. And a request cost 330 µs of processor time, where 0.4.0 took 235.

**Hard seeds now come under 10, with little to spare. The cost of a request fell by only 6 to 8%, so 235 µs is missed, and so is "no thread over 70%".**

## The roofline

| µs | Least | Measured | How the least is counted |
|---|---|---|---|
| A near-link thread, for a packet out and one in | 20 | 35 to 50 | The kernel, TLS and the codec, as [profiled before](busy-link-threads.md#the-roofline) |
| A hot owner's near links, as a share of one core | 0.45 | 0.9 to 1 | 22,000 such pairs a second |
| A calm node's driver and links, for a request | 45 | 110 on one thread, 130 to 150 on two | 1.4 pairs, and 14 for each call that is routed |
| Its shard threads, for a request | 20 | 60 to 75 | 0.7 turns at a hot shard's 28 each |
| Its client threads, for a request | 40 | 90 to 100 | What [a full one](flat-profiles.md#what-is-full-in-the-other-targets) takes |

So even at its floor one thread would spend half of its time on a hot owner's links, in bursts of twenty packets. Tight writes wait behind those bursts six times. That called for a second thread.

A calm request's excess is in its 2.3 wake-ups, each with cold caches. With `--cores 3` the calm model cost a fifth less than with eight, at the same latency. That called for eight cores to behave like three while they can.

Counting packets by their contents showed two more things. A full driver's rounds outlast a rest, so it sent no urgent packet at all. And no one kind of message fills the packets: acks alone are a tenth to a fifth of a calm node's, reports alone up to a third of a hot shard's follower's, and snapshot reads alone up to a fifth of a gateway's.

## What was changed

1. **Near links are lent by halves,** each to a thread of its own.
2. **The first half is lent from a mean wait of 0.14,** not 0.07, which calm nodes had passed. The second still goes at 0.07. A half returns under 0.035: by their busy time alone, two threads that fill their spare time never seemed to fit in one.
3. **Urgent packets leave ahead of their batch,** if any links are lent.
4. **A step may wait 0.3 for a shard thread that is awake,** not 0.08.
5. **Busy connections gather while their threads stay under 70%,** not 50.
6. **The longest rest is 0.64 on every node.** Those with shard threads had 0.44.

A single TLS record also goes by `send`, not `writev`. That was not timed.

## At full size

Three runs side by side, with switches in one build.

| | p50 / p99 | Over 10, % | CPU, µs | Wake-ups | Packets | Busiest link thread |
|---|---|---|---|---|---|---|
| Seed 3, before | 4.89 / 9.62 | 0.46 | 344 | 1.97 | 1.58 | 97% |
| 1 to 5 | 4.86 / 9.08 | 0.10 | 338 | 1.51 | 1.61 | 81% |
| **And 6** | 5.14 / 9.04 | 0.07 | 322 | 1.42 | 1.39 | 81% |
| Seed 8312, before | 5.23 / 588 | 4.5 | 388 | 1.93 | 1.56 | 98% |
| 1 to 5 | 5.16 / 9.89 | 0.84 | 382 | 1.55 | 1.58 | 91% |
| **And 6** | 5.45 / 9.83 | 0.80 | 366 | 1.42 | 1.38 | 89% |

Wake-ups are those of client, driver, near-link and shard threads. The 588 is a collapse of two owners that was not traced, and other runs of that seed gave 10.1 and 10.2. So it is no measure of the gain.
Seed 8312 with 400,000 objects gave 9.42 before and 9.11 with 1 to 5, at 335 and 319 µs.

### On seeds that steered nothing

`4c32ef72` and `60cee76c`, side by side. Both runs of seed 60417 are in doubt, since a node peaked over its eight cores.

| Before → after | Seed 60417 | Seed 27790 | Seed 8312, `--shared-hosts` |
|---|---|---|---|
| Near writes' p50 | 4.75 → 5.14 | 4.71 → 5.07 | 16.5 → 15.1 |
| Their p99 | 8.38 → 8.42 | 8.78 → 8.65 | 118 → 68, beside a floor of 22 |
| Beyond the path, p99 | 3.4 → 3.5 | 2.9 → 3.3 | |
| Overseas snapshot reads, p90 | 128 → 21.5 | 20.3 → 24.4 | 181 → 166 |
| CPU, µs | 347 → 318 | 340 → 313 | 303 → 302 |
| Packets | 1.53 → 1.33 | 1.60 → 1.37 | 0.97 → 0.98 |
| The busiest link thread, % | 93 → 82 | 99 → 75 | 80 → 64 |
| The median driver, % | 77 → 88 | 79 → 87 | 54 → 60 |

Kind seeds keep their p99, and **pay 0.4 at the median** for 8% of the processor time and 14% of the packets. The longer rest is most of that price, and may be why overseas reads took longer on the second seed.
With shared hosts 438 calls were shed before and 2 after. Another sitting gave 63 with earlier code, so that one pair shows only that no harm was done.

## What each option gains

The commit "Try naps, held parcels, fewer reporters and links in halves, by variables" has the switches, the models and their runner.
The *hot* model has Amsterdam, Frankfurt, London and Boston at 400,000 requests/s, with two sales whose homes' nearest links are slow. The *calm* one has two metros at 105,000.

Seven runs went side by side, and work grew cheaper as fewer were left. So each row has the control whose client threads cost about the same. Like runs of the hot model differ by 0.2 at p99, so **only the sum of these gains is sure.**
Some runs sent a tenth fewer packets and were slower, probably since nodes took their warm-up for a full network. Rows that are on top of other changes also had two reporters.

| Without → with | Hot: p99 | Calm: p50 | Calm: CPU, µs | |
|---|---|---|---|---|
| 1, on top of 2 to 5 | 9.74 → 9.57 | 4.10 → 4.30 | 263 → 282, with client threads 10% dearer | The busiest link thread goes from 84% to 69%, for 7% more processor time in the hot model |
| 2, with one thread | 9.52 → 9.74, for 8% less processor time | 4.19 → 4.35 | 349 → 320 | The driver is then 90% busy |
| 3 | 10.10 → 9.95 | | | |
| 4 | 10.10 → 10.01 | Level | 312 → 303 | Shard threads wake 0.37 times a request, not 0.65 |
| 5 | | Level | 312 → 306 | Client threads wake 0.40 times, not 0.68 |
| 2, 4 and 5 | | 4.03 → 4.10 | 301 → 263 | |
| 6, as 0.6, on top of 1 to 5 | 9.33 → 9.34 | | | 15% fewer packets |
| The same by itself | | 4.19 → 4.46 | 349 → 333 | 17% fewer packets |
| *Lost* | | | | |
| Rests of 0.6 or 32 µs a packet, and 3, with one link thread | 10.31 → 10.40 | | | The tuning that [was taken back](tuning-that-was-taken-back.md). Longer bursts need the second thread |
| Rests of 0.88, urgent replies, and tight from 5 | 10.31 → 10.65 | 4.19 → 4.59 | 349 → 322 | With 1.2 it was 11.30 |
| Rests of 0.33 | 9.56 → 9.61 | | | 7% more packets |
| Two reporters for gateways that are not tight | 9.73 → 9.81 | | | It had won once, with 9.85 against 10.08. No fewer packets, since the leader's word takes their place |
| Two for all | 10.10 → 10.18 | | | |
| Three racers on hot shards, not four | 10.31 → 10.26 | | | It would give up hiding two slow links |
| A busy driver sleeps through all for 0.2 after each round | 10.10 → 10.74 | 4.19 → 4.82 | 349 → 305 | Work was 5% cheaper in the second run |
| A link thread does so for 0.15 | 10.10 → 10.58 | 4.21 → 4.43 | 312 → 298 | |
| Parcels wait until 0.15 before the batch, unless a call is tight | 10.10 → 10.02 | 4.19 → 4.65 | 349 → 332 | |
| Reads, and reports that are not urgent, wake no resting driver | Level | Level | Level | A packet wakes it anyway |
| The driver takes an idle runner's step for an ack | Level | Level | 312 → 310 | Shard threads save what the driver pays |
| Slices of 0.12, not 0.25 | 10.10 → 10.22 | | | |
| Urgent provisional replies, or 3 on every node | Level | | | |

All the ways to sleep, with rests of 0.6, took the calm model from 248 µs to 204, and its median from 3.9 to 5.6.

## Wrong guesses

- **That slack could be spent freely,** with long rests for all but tight writes. Those wait for no rest, but they do wait behind the larger batches.
- That reports were the packets to cut, and that the ack's step was the wake-up to cut. Spare time fills with other short rounds.
- That the calm model's saving of an eighth would hold at full size. There many nodes still lend, and two threads for links cost half as much again as one.

## What stands in the way

- **Drivers.** The busiest is at 91 to 97%, and a calm one that keeps its links shows 90%. Most of that is short rounds that would merge under more load, but a tight write waits for six.
- **One sync in flight.** A hot shard's followers always have one under way, so an entry waits for half of that before its own. Two would gain 0.2 to 0.4, and need a new rule for the log's recovery.
- **Cost follows wake-ups, and each that is left buys latency.** With no shard or link threads at all, `--cores 2`, the calm model cost a third less, at a median of 5.0 against 4.2.
