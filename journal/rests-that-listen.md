# Rests that listen, and fewer of them

**Problem.** A near write took 2.3 ms beyond its path, at peak in one metro and at a twenty-fifth of peak on `rough-30`. [No choice of leaders](rough-misses.md) could
meet the rough target until that was about 1.3. A write meets five rounds, and a [resting](cadence.md) node slept through everything. Two of the five send no packet:
a follower starts its sync, and a gateway answers. And the rough nodes, at 2,000 to 2,500 packets a second, were just busy enough to rest.

## Options

The commit "Try other cadences, chosen by variables" has them all. One 32-core machine, a build with link-time optimisation, three shuffled runs of each, with one seed for each round.
The host took cores away in bursts, which shows in the syncs. A † marks a run whose median sync was over 0.55 ms, and those rank nothing.

| One metro at peak, five cores a node, 4 s | Near writes' p50 / p99, ms | Packets a write | Requests/s for each core |
|---|---|---|---|
| Sleep for up to 0.4 ms, as before | 5.4 / 8.5 · 6.3 / 10.3 † · 5.1 / 8.2 | 3.3 to 3.6 | 4,880 to 5,240 |
| **Listen during the rest** | 8.8 / 18 † · 5.0 / 7.3 · 4.7 / 7.1 | 4.1 to 4.2 | 4,750 to 4,880 |
| Sleep for up to 0.2 ms | 6.5 / 11.3 † · 4.9 / 7.3 · 4.7 / 7.3 | 5.3 to 5.4 | 4,740 to 4,750 |
| Never rest | 4.8 / 7.3 · 4.7 / 7.1 · 4.4 / 6.8 | 6.1 to 7.2 | 4,480 to 4,610 |
| The driver runs up to 24 calls itself, not 6 | 5.6 / 8.6 · 5.4 / 8.2 · 5.1 / 8.2 | 3.4 to 3.6 | 4,870 to 5,370 |

| `rough-30` at 10,000 requests/s, 6 s | Median time beyond the path, ms | Avoidable misses, % |
|---|---|---|
| Busy from 2,000 packets a second, as before | 2.10 † · 3.16 † · 1.89 | 12 † · 19 † · 1.6 |
| Listen during the rest | 2.72 † · 1.64 · 1.73 | 20 † · 2.7 · 0.7 |
| **Busy from 6,250** | 8.76 † · 1.52 · 2.39 † | 77 † · 2.3 · 5.9 † |
| That, and the write to the log begun on the driver's thread | 1.61 · 2.10 † · 1.60 | 0.5 · 14 † · 0.6 |
| That, and early syncs on a node with one thread | 2.04 † · 2.57 † · 1.49 | 18 † · 10 † · 0.5 |
| Never rest | 14.2 † · 1.52 · 3.13 † | 94 † · 2.7 · 9.3 † |

## The choice

Both rows in bold. Listening gains what halving the rest does, about 0.4 ms at p50 and 1 ms at p99, for a third of the added packets. It also deleted the driver's own way of sleeping.
The later threshold gains about 0.35 ms on a quiet node, going by the few clean runs, and leaves one pace where there were two. Never resting is quicker still, but a packet
is dear on real networks, and the limit is four a write. For that limit the longest rest went from 0.40 to 0.44 ms, which was not timed by itself.

We had chosen the lower threshold ourselves, [for 6% of the processor time](cadence.md#resting) at a light load. That was the wrong trade: such a node has time to spare.

With the later threshold I first left the allowance at 20 ms, which had meant 40 packets and now meant 125. Two stories of a narrow network failed, with waits of 17 and 18 ms.
