# Machines whose hosts withhold time

**Problem.** The dilated full size gave 9 ms where [separate machines](separate-machines.md#the-eighth-time) gave 10 s, and thirty of them 42 to 70 ms. It stole no time, so we had been steering by the easy case.

## The instrument

`scripts/full-size --shared-hosts` takes time from each thread in proportion to its work, and computes a floor on the same hosts. The floor is a small simulation, since it has no code worth running.

Thirty sites at peak, seed 8101, p50 / p99 in ms. One run each, of 2 or 3 s, on a machine that compilers shared.

| | Withheld | The floor | `b0f5fb7a` | µs a request |
|---|---|---|---|---|
| Thirty real machines | 28 to 32% | 4.5 to 5.0 / 21 to 25 | 10 to 12 / 42 to 70 | 215 to 227 |
| Slices fall off with their square, and come at random. Two machines always lose two thirds. In doubt | 34% | 5.6 / 33 | 26 / 112 | 242 |
| **With their fourth power, and more evenly. One machine in six loses two thirds, in spells** | 32% | 5.6 / 23 | 21 / 67 | 304 |
| The same, but a slice waits for a wake-up or a system call, so that none falls under a lock | 31% | 5.6 / 23 | 20 / 62 | 315 |
| That, with one in five busy and the others losing half as much | 26% | 5.2 / 21 | 18 / 77 | 334 |

The last two fit no better, and were dropped.

**The floor and the p99 fit. The median is twice the real one, and limps do not show:** the runs had 3 to 20 elections and at most one limp, in a quarter of the real runs' time.
Work was dearer here than there, which explains some of the median. Probably real hosts also take much of their third in waits far shorter than 5 ms, which hurt less and leave calm neighbours to be compared with.

## What nodes did to themselves

In the simulator, six sites whose drivers lose slices of 5 to 30 ms. One host at a time withholds two thirds. Writes' p50 / p90 / p99 in ms, on one seed.

| The others lose | Writes/s | Change | Before | After |
|---|---|---|---|---|
| 55% | 20,000 | [Stalls are no full network](bugs/starvation-looks-like-a-full-network.md) | 38 / 88 / 176, sparing for 39% of the time | 35 / 73 / 118, as with no sparing at all |
| 10%, and spells last 4 s | 3,000 | [A spell is no limp](bugs/nodes-limp-in-turn.md) | 5 / 20 / 43; six limps and 49 elections in 24 s | 5 / 19 / 43; none |
| 10%, and 2.5 s | 3,000 | The same | 5 / 24 / 53; five limps and 71 elections | 5 / 20 / 46; none |
| 5%, and 4 s | 6,000 | The same | 5 / 20 / **46**; three limps and 14 elections in 10 s | 5 / 23 / **57**; one and 8 |

So handing over pays only beside very calm neighbours, and there patience costs a little. The simulator's clients never leave a node, so it does not count the moves that follow them.
