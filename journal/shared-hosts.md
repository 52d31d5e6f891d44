# Machines whose hosts withhold time

**Problem.** The dilated full size gave 9 ms where [separate machines](separate-machines.md#the-eighth-time) gave 10 s, and thirty of them 42 to 70 ms. It stole no time, so we had been steering by the easy case.

## The instrument

`scripts/full-size --shared-hosts` takes time from each thread in proportion to its work, and computes a floor on the same hosts. The floor is a small simulation, since it has no code worth running.

Thirty sites at peak, on seed 8101 and lastly 8102 too, p50 / p99 in ms. One run each, of 2 or 3 s, on a machine that compilers shared.

| | Withheld | The floor | `b0f5fb7a` | µs a request |
|---|---|---|---|---|
| Thirty real machines | 28 to 32% | 4.5 to 5.0 / 21 to 25 | 10 to 12 / 42 to 70 | 215 to 227 |
| Slices fall off with their square, and come at random. Two machines always lose two thirds. In doubt | 34% | 5.6 / 33 | 26 / 112 | 242 |
| With their fourth power, and more evenly. One machine in six loses two thirds, in spells | 32% | 5.6 / 23 | 21 / 67 | 304 |
| The same, but a slice waits for a wake-up or a system call, so that none falls under a lock | 31% | 5.6 / 23 | 20 / 62 | 315 |
| That, with one in five busy and the others losing half as much | 26% | 5.2 / 21 | 18 / 77 | 334 |
| **The second model, and nodes that read no clock under one lock** | 31 and 33% | 5.5 / 22 · 5.8 / 24 | 15 / 50 · 16 / 56 | 316 to 326 |

The third and fourth models fit no better, and were dropped.

**The instrument had a flaw.** Drivers ran for 45% of the time and lost 25% to their hosts, but waited for 20% more. Stacks showed the shard threads' lock, under which those read the clock, and a dilated thread sleeps at such a reading.
Moving the readings out took ten sites from 21 / 67 to 14 / 50. That gains nothing on real machines. An earlier commit is overcharged unless it gets that change too, as `b0f5fb7a` did for the last row.

**The floor and the p99 fit. The median is 4 ms too long, and thirty sites show no limp** in 4.6 s, with no election and 270 to 310 moves. On 240, before that change, about thirty nodes of `b0f5fb7a` limped, and its p99 was 2.1 s.
Work was nearly half as dear again here as there. Real hosts may also take much of their third in waits far shorter than 5 ms, which hurt less and leave calm neighbours to be compared with.

## What nodes did to themselves

In the simulator, six sites whose drivers lose slices of 5 to 30 ms. One host at a time withholds two thirds. Writes' p50 / p90 / p99 in ms, on one seed.

| The others lose | Writes/s | Change | Before | After |
|---|---|---|---|---|
| 55% | 20,000 | [Stalls are no full network](bugs/starvation-looks-like-a-full-network.md) | 38 / 88 / 176, sparing for 39% of the time | 35 / 73 / 118, as with no sparing at all |
| 10%, and spells last 4 s | 3,000 | [A spell is no limp](bugs/nodes-limp-in-turn.md) | 5 / 20 / 43; six limps and 49 elections in 24 s | 5 / 19 / 43; none |
| 10%, and 2.5 s | 3,000 | The same | 5 / 24 / 53; five limps and 71 elections | 5 / 20 / 46; none |
| 5%, and 4 s | 6,000 | The same | 5 / 20 / **46**; three limps and 14 elections in 10 s | 5 / 23 / **57**; one and 8 |

So handing over pays only beside very calm neighbours, and there patience costs a little. The simulator's clients never leave a node, so it does not count the moves that follow them.

At full size on seed 8312, these changes and the first ones to placement and admission together took the p99 from 1,333 ms to 63. Limps fell from 22 to one, and elections from 100 to 17.
**Snapshot reads from overseas kept a p90 of 162 ms there,** so [slow holders](bugs/slow-holder-sends-reads-overseas.md) are not the whole cause. The next suspect is a read that is ahead of its copy, and waits only 30 ms for the push.

## Lending, and the gap that is left

Dilated, ten sites on shared hosts, near writes' p50 / p99 in ms. One run each, on one seed, with one thread for near links.

| Requests/s a site | Lending by the time received | A driver that is never idle lends too, and links return by the time wanted |
|---|---|---|
| 8,333 | 14.2 / 50, at 312 µs a request | 15.0 / 55, at 321 |
| 20,000 | 18.9 / 67 | 18.8 / 70 |
| 30,000 | 28.7 / 1,384, and 5,900 calls shed | 28.4 / 460, and 1,800 |

So it helps only a driver that cannot keep up. Racing all four followers wherever they are unsteady, and letting all four report, gave 13.8 / 51 in the first row, and was dropped.
`--cores 3` was far worse, at 23 / 290 against 20 / 91, in a pair of runs that are in doubt.

At peak the p99 is 2.2 times the floor's, and the median 2.6 times. A driver runs for 52% of the time and is stalled for 30%, and a write meets one six times. Its stalls grow with its work, so cheaper and fewer rounds are what is left to gain.
