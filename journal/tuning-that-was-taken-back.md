# The last tuning was taken back

## The problem

Seven changes had each won in a story or a small model: three to [rests and urgent packets](busy-link-threads.md), and four to [what falls on a new owner](after-a-new-owner.md).
Together, as `6d38835b`, they had one full-size run, on the seed that had steered the work. Then they ran on three fresh seeds, and one metro's hot objects collapsed on two.

| Dilated, on EPYCs: near writes' p99 in ms | `b0f5fb7a`, before them | `6d38835b` | 0.4.0 |
|---|---|---|---|
| Seed 3, 1 s | 10.73 | 10.70 | |
| Seed 8311, 3 s | | 1.7% were shed | 2.8% were shed |
| Seed 8312, 3 s | | 2,503 | 213 |
| Seed 8313, 3 s | | 9.60 | 1,432 |
| **Seed 8312, 1 s, side by side** | **11.26** | **810** | |

In the last pair, the older build had nearly all its misses at `ams7`. The newer one had misses at `ams5` and `ams3` too, whose writes took 459 and 651 ms at the median. So hot objects had most likely moved there.
Small models had shown such a collapse after a move with the older code too, in one run of 22.

## The options

| Option | |
|---|---|
| Keep all seven | They sent 7 to 10% fewer packets, shortened orphans' waits in a model from 660 ms to about 430, and had the best rough p99 of a fresh seed, 13.5. But they had not moved the smooth p99 |
| Find the one at fault | That needs about three more pairs of runs, which we did not have the time for |
| **Take all seven back** | Chosen. The older behaviour has had more runs, on separate machines too |

**This rests on one pair, and does not prove that the seven are the cause.** They may only have changed the dice of a collapse that the older code has too.
They are 5d6d90f5, 39fc81d6, e61c7ee0, c598a04b, 668c1e2e, 69fc3e93 and d71d6299, and each has its tests. The [last check](the-last-check.md) and the [10,000 seeds](simulator.md#ten-thousand-on-one-build) ran with them.

## Afterwards

The same three seeds then ran for 3 s on `0e5bb597`, which lacks the seven, on another quiet EPYC with no canary: 8.87, **1,225** and 9.20 ms, with nothing shed.
So seed 8312 collapses without them too, at `ams7` and `ams5`, and the pair above misled us about that. The other two seeds were better, but not in turn, and requests cost a tenth less there. Whether the seven harm or help is still open.

## What we got wrong

- We steered by one hard seed, and by models cut from it. Fresh seeds ran only after the code was frozen.
- We took a collapse in one model run of 22 for a rarity. It was the largest thing in the way of the target.

Next, trace that collapse with seed 8312, where it came in three runs of four. Then bring the seven back one at a time.

Those commits were since lost. The first three were [written again and timed](lighter-owners.md).
