# What the fixes of 0.2.0 cost

The fixes add work to every call: overflow checks in all of a release build, a second parse of each argument, a check of a row's members, and shares of memory.
Each entry in [bugs/](bugs) names its own cost, and most say that it was not timed. This times them together, at `4649ead`, which lacks the last dozen fixes.

The smooth on-sale at a site's peak, on a 32-core AMD EPYC virtual machine that ran nothing else. The builds took turns, each run with a fresh cluster and seed.

```sh
TOPOLOGY=topologies/one-metro.json scripts/bench on-sale --seconds 20 --objects 100000 --rate 41667 --json
```

| Near writes | `d031bd6` | `4649ead` |
|---|---|---|
| p50, ms | 6.29 · 6.41 · 6.18 · 5.98 | 6.65 · 6.25 · 6.16 · 6.11 |
| p99, ms | 9.62 · 9.67 · 9.27 · 8.87 | **10.18** · 9.34 · 9.62 · 9.05 |
| Requests/s for each core | 8,358 · 8,210 · 8,630 · 8,908 | 8,185 · 8,433 · 8,665 · 8,657 |

No request went unanswered, and the checker passed every run. The medians differ by under 1%, and the runs of one build by 8%, so a cost of a few percent could be hidden.

The first run of the new build missed 10 ms. Its CPUs waited 3.1 s for the host, against 0.1 to 0.8 s in the others, which may be why.

This workload has no faults, watches, effects or deploys, where most of the costs lie. Those were not timed.

## With roll calls

The same again at `e3d635c`, where [owner reads wait for a quorum](roll-calls.md) and writes bear stamps. The fixes were not timed apart.

| ms | `d031bd6` | `e3d635c` |
|---|---|---|
| Near writes, p99 | 9.63 · 9.00 · 9.25 · 8.94 | **10.26** · 9.47 · **10.39** · **10.02** |
| Near owner reads, p50 | 1.24 · 1.12 · 1.12 · 1.13 | 4.88 · 4.80 · 5.05 · 5.04 |
| Near owner reads, p99 | 7.93 · 7.36 · 7.59 · 7.33 | **11.09 · 10.78 · 11.39 · 11.30** |
| Snapshot reads, p99 | 6.92 · 6.46 · 6.94 · 6.46 | 8.89 · 9.43 · 9.89 · 9.66 |
| Requests/s for each core | 8,341 · 8,794 · 8,949 · 8,755 | 6,539 · 8,634 · 7,696 · 8,280 |

Every run passed the checker. Owner reads now miss 10 ms at p99 in every run, and writes in three of four. That is the price of a read that no pause can make stale.
Packets rose far less than the simulator had said, from 2.43 a write to between 2.45 and 3.21, since at this load entries carry most roll calls.
