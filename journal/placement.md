# Placement: follow gathered demand, settle amid scattered demand

## The problem

An object should cross an ocean within seconds when its users do, and a cart should follow one user
after a handful of requests. Yet a sale with buyers everywhere must stay put, and demand that swings
must cost little more than never moving, at any period. The first two want a twitchy policy and the
last two a dull one.

## Method

`cargo run --release -p roost-core --example placement -- 101` replays traces over the thirty-site
world. A request costs its round trip to the owner plus the owner's commit. A move takes two round
trips to prepare and sends requests through both owners for one more. *Hindsight* is the cheapest
schedule by dynamic programming, with a move charged a round trip for 100 ms of requests. Cells are
mean latency, with moves in brackets. This is a model; real runs are in [benchmarks](../docs/benchmarks.md).

| Trace | Never | Majority, 1 s | Majority, 5 s | Roost | Best fixed | Hindsight |
|---|---|---|---|---|---|---|
| Shift, 200/s | 56.4 ms (0) | 12.9 ms (1) | 14.3 ms (1) | 12.6 ms (1) | 32.3 ms (0) | 12.1 ms (63) |
| Shift, 2/s | 55.7 ms (0) | 13.0 ms (3) | 13.0 ms (1) | 17.0 ms (1) | 32.0 ms (0) | 10.6 ms (25) |
| Even, 500/s | 95.3 ms (0) | 126.2 ms (1530) | 116.3 ms (802) | 93.2 ms (1) | 93.1 ms (0) | 93.1 ms (9) |
| Even, 2/s | 96.4 ms (0) | 111.0 ms (423) | 107.5 ms (176) | 94.7 ms (1) | 94.4 ms (0) | 71.8 ms (545) |
| One traveller | 93.8 ms (0) | 5.0 ms (4) | 8.1 ms (4) | 14.1 ms (4) | 92.0 ms (0) | 4.8 ms (7) |
| Drift round the world | 95.1 ms (0) | 18.1 ms (98) | 13.1 ms (4) | 15.6 ms (4) | 92.9 ms (0) | 11.5 ms (219) |
| Stays of random length | 40.3 ms (0) | 10.5 ms (32) | 14.0 ms (9) | 15.3 ms (17) | 35.5 ms (0) | 3.6 ms (51) |
| Swings of 0.25 s | 40.3 ms (0) | 44.2 ms (7) | 43.2 ms (10) | 38.4 ms (1) | 35.8 ms (0) | 28.0 ms (19) |
| Swings of 0.5 s | 39.4 ms (0) | 41.2 ms (13) | 41.5 ms (2) | 35.7 ms (1) | 36.3 ms (0) | 15.3 ms (19) |
| Swings of 1 s | 39.8 ms (0) | 57.2 ms (19) | 54.2 ms (17) | 35.5 ms (1) | 36.1 ms (0) | 8.9 ms (19) |
| Swings of 2 s | 39.6 ms (0) | 30.0 ms (19) | 31.3 ms (19) | 26.6 ms (19) | 36.2 ms (0) | 5.7 ms (19) |
| Swings of 4 s | 39.7 ms (0) | 16.3 ms (19) | 52.3 ms (19) | 14.7 ms (19) | 36.1 ms (0) | 4.1 ms (25) |
| Swings of 8 s | 39.5 ms (0) | 9.5 ms (19) | 27.5 ms (19) | 8.6 ms (19) | 36.2 ms (0) | 3.3 ms (32) |
| Swings of 30 s | 39.6 ms (0) | 4.4 ms (19) | 9.2 ms (19) | 4.2 ms (19) | 36.2 ms (0) | 2.7 ms (38) |

Seeds 102 and 103 agree to about a millisecond, except in the sparse or irregular traces, where
Roost had 17.7 and 20.8 ms (shift at 2/s), 19.3 and 20.8 ms (drift), 9.3 and 16.4 ms (random
stays).

## The options

**Never move** is what the peers do. It is never terrible and never good.

**Follow the recent majority** wins by a few milliseconds where demand is clean, because it needs
no convincing. Under even demand it moves 800 to 1,500 times in ten minutes and costs up to 32% more
than staying. And each window has a period that defeats it: 57 ms against 36 for the 1 s window at
stays of 1 s, 52 against 36 for the 5 s window at 4 s.

**One rule: move when the expected saving passes a margin** (commit 63b1f15). Counts since demand
began to favour a rival, a margin of a fifth of the distance or 1.5 ms, and patience that doubles
after a move that did not pay. It broke three of our five promises at the first try: four moves for
one shift at 5/s, two under even demand, and 31% over the best fixed owner in short swings.

**Two rules** (chosen). *Follow* counts votes, not milliseconds: a request backs a rival if it would
be a third quicker there, and backers must lead three to two. *Settle* uses milliseconds, over a
large sample, once.

## What went wrong on the way

- We took "never move" for the safe answer to fast swings. It is 11 to 12% worse than the best fixed
  owner, since sites of one city differ by 17 ms across the ocean. So the object has to make one
  small move within its city, and that is why *settle* exists.
- Those same differences were the one rule's undoing. A tenth of the requests coming from far away
  swamps a 1.5 ms margin with noise, so objects hopped next door, and each hop wiped their patience.
- Judging whether a move paid at each new challenge was wrong: by the second swing back the object
  had been in place for long enough to look well paid. It is judged at the first convincing one.
- A one-second sample of two regions that take turns often shows 70% for one of them. Settling on
  it crossed the ocean at the worst moment, and cost 12% at stays near 0.8 s. Now a sample moves an
  object far only if no region has a majority.
- A fixed lead is reached by chance in the end. With steady demand split evenly between two cities,
  the simulator saw the object cross the ocean within five minutes in six seeds of ten. The lead now
  grows with the logarithm of the challenges lost. That first made a real shift at 5/s take over
  10 s, as three strays in a row looked like much doubt, so doubt now averages 25 requests, not 10.

Why one bad move is the most that steady swings can cause: following costs the share
*delay / stay* of far requests, and staying costs a half. So a move pays if demand stays for longer
than the object took to come. When one does not, the object waits for one and a half such visits,
which the next visit cannot outlast.

## The swing test, checked

The swing test was first written for 20 requests/s with Poisson arrivals, failed, and was narrowed to
200/s and steadier arrivals. To see whether that hid a fault, we gave the same traces to an *ideal
fixed* owner, which knows the pattern and starts at its best site. Cells are the worst of 200 seeds
over the best fixed owner in hindsight, with Poisson arrivals (20 seeds for the last).

| Stays of 0.25 s | 10/s | 50/s | 200/s | 1,000/s |
|---|---|---|---|---|
| Ideal fixed owner | 2.04 | 1.47 | 1.13 | 1.02 |
| Roost, then | 2.22 | 1.58 | 1.23 | 1.13 |

So the narrowing was sound: in a short trace one side sends more by luck, and only hindsight knows
which. But the gap between the rows is ours. Traces with random moments and equally many requests in
each stay, between any two continents, take that luck out. They showed three faults.

- **A hop next door made the object deaf to a real shift.** A move that saves 2 ms takes long to
  convince, so it is easily judged not to have paid, and its patience then applied to oceans too. A
  challenge from next door also counted as the end of a far move's good. Stays of 10 s were never
  followed, and in one trace a shift waited 47 s. Hops and far moves are now judged apart.
- **Settling asked for 2 ms,** which is 6% of a mean of 36. It now asks for 1 ms and 2.5%.
- **A move counted as paid at 1.2 times its delay,** which leaves too little for the move itself.
  At 1.4, stays of random length cost 4% more (20.7 against 19.9 ms over 200 seeds).

| Worst of 200 seeds, any two continents | 10/s | 20/s | 50/s | 100/s | 1,000/s |
|---|---|---|---|---|---|
| Stays of 0.25 to 3 s, before | 1.14 | 1.11 | 1.09 | 1.08 | 1.07 |
| Stays of 0.25 to 3 s, after | 1.14 | 1.11 | 1.07 | 1.07 | 1.06 |
| Stays of 10 s, before | 1.07 | 1.11 | 1.03 | 0.24 | 0.93 |
| Stays of 10 s, after | 0.37 | 0.30 | 0.26 | 0.24 | 0.24 |

Waiting twice a visit after an unpaid move, and not one and a half times, helped a little at 5 and
10/s, and took two of five traces of random stays from 15 to 27 ms and from 9 to 13.

The tests now also hold each such trace at 50/s to a tenth, and Poisson traces at 5 to 20/s on average.

## What it misses

A single trace at 20/s or less can still cost 11 to 14% more than the best fixed owner, and up to 19%
at 5/s. Twenty short swings are over before the object has the 48 requests that it settles on, and a
poor site in the right city costs a tenth by itself. Settling sooner would move objects on noise.

The caution costs the lone traveller four far requests after each journey, where the majority rule
pays one or two.

## Copying more gently did not help

A 64 MiB move takes bystanders' p99 past 10 ms, and we blamed the pace. Halving it to 12 MiB/s, with
chunks of 32 KiB, gave no gain beyond the spread of three alternating runs, so the pace stays.

| Bystanders' p99, ms | 24 MiB/s | 12 MiB/s |
|---|---|---|
| To the next site | 9.5, 14, 22 | 12, 18, 15 |
| Across an ocean | 9.3, 12, 21 | 8.4, 9.9, 13 |

The host was contended in the third pair.

## What the slow requests of a move waited for

**The disk.** With the nodes' data on tmpfs, bystanders' p99 in a 64 MiB move was 3.0 ms, against 9.1
and 10.2 on the disk (one run each, on a quicker machine than the one above). So it was not the
copy's CPU. Once the store wrote its tables in slices it was 2.9 to 4.8 ms in five runs, at the same pace.

**A gateway that nobody told.** One run had a request 76 ms beyond its path. The simulator, with the
same traffic, showed one of 70: it entered at the *new owner's* node, whose cache still named the old
one, and crossed the ocean twice. A gateway learned only from replies, and one with 40 requests a
second has none at the cut-over about one time in twenty. Now the source tells every gateway that it
answered during the copy. That also spares a lone traveller one far request after each move.
Checking the gateway's own replicas would need no letter, but costs every far request a lookup and
helps only members.

**The map.** Sites of one city differ by up to 17 ms across the ocean. The path of a request that
meets a cut-over is counted through both owners and back, but the answer takes the new owner's own
link, which may be that much longer. It is most of the figure at a cut-over, and leaves little of the
20 ms. Funnels for a crowded owner add their detour to every far request, moving or not.
