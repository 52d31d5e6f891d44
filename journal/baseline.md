# The baseline

**Commit `40aa8c2`** is the first that does the whole job: ten real processes with five copies of everything, TLS between
them, fsync on, the on-sale from a separate process, and every answer checked. Later versions are timed against it.

```sh
cargo build --release
scripts/bench on-sale --rate 20000 --seconds 15 --slow-links 0     # calm
scripts/bench on-sale --rate 20000 --seconds 20                    # with slow links
```

One otherwise idle 32-core AMD EPYC virtual machine held all ten nodes, their one disk and the generator. Three runs of
each with fresh seeds; median and range. No answer was wrong, and none was missing.

| | Calm | With slow links |
|---|---|---|
| Near writes, p50 | 5.06 ms (4.97–5.13) | 5.12 ms (5.05–5.21) |
| **Near writes, p99** | **10.2 ms (8.99–10.8)** | **10.4 ms (10.2–12.3)** |
| Near writes, p99.9 | 30.9 ms (18.0–37.8) | 41.5 ms (24.3–69.8) |
| Worst second's p99 | 24.7 ms (14.8–24.8) | 36.1 ms (16.3–58.9) |
| Near owner reads, p99 | 5.96 ms (5.51–6.65) | 6.16 ms (6.04–6.67) |
| Near share | 94.1% | 94.1% |
| **Requests/s for each server core** | **2,532 (2,515–2,615)** | **2,559 (2,517–2,581)** |
| Packets for each write | 8.85 (8.81–8.91) | 8.95 (8.82–9.11) |
| Fsyncs for each write | 2.18 (2.18–2.26) | 2.24 (2.16–2.26) |
| Elections | 0 | 0 |

So the baseline just misses 10 ms, and is a factor of eight short of the goal for each core. It has no snapshot copies
yet: the owner answers those reads.

One surprise. On a machine that was swamped by compilers, the same commit served 6,100 requests/s for each core, at half
the rate. A node that has to wait for a core finds more to do each time it wakes. That suggests that at 2,000 requests/s a
node pays mostly for waking up, and that the figure for each core must be read together with the load on the node.

## The last comparison

Commit `f5ff2d5` against the baseline, alternating, three runs each, on one machine of the same kind.

| With slow links | Baseline | `f5ff2d5` | Ratio |
|---|---|---|---|
| Near writes, p99 | 8.76 ms (8.29–9.62) | 9.46 ms (9.29–9.51) | 1.08, inside the baseline's range |
| Near writes, p99.9 | 71.2 ms (14.4–71.6) | 17.0 ms (13.7–28.2) | 0.24, with overlapping ranges |
| Requests/s for each core | 2,595 (2,567–2,608) | 2,727 (2,707–2,740) | 1.05 |
| Packets for each write | 8.86 | 6.88 | 0.78 |
| Moves for each 100,000 objects | 496 | 5 | 0.01 |
| Calm: near writes, p99 | 8.41 ms (8.05–8.93) | 8.01 ms (7.83–8.68) | 0.95, with overlapping ranges |

At peak the headline did not improve. The baseline itself met 10 ms on this machine after missing it on the first, so the
difference between two machines is larger than anything that we gained here. The guess about waking up held: the same ten
nodes serve 2,067 requests/s for each core at 10,000 a second, and 10,724 at 120,000. The later work went into what this
run does not show: overload, hot objects, failover and links that are slow where it hurts.

## The second comparison

Commit `6b6628e` against the baseline, alternating, three runs each, on a 32-core Zen 3 machine. Its host was contended during
the first two pairs. Runs are in order.

| With slow links | Baseline | `6b6628e` | Ratio of medians |
|---|---|---|---|
| Ten sites: near writes, p99 | 12.3 · 11.0 · 8.63 | 8.30 · 8.47 · 8.53 | 0.77 |
| p99.9 | 49 · 19 · 20 | 11.5 · 12.0 · 13.2 | 0.60 |
| Requests/s for each core | 2,479 · 2,512 · 2,516 | 3,155 · 3,060 · 3,164 | 1.26 |
| Packets for each write | 8.7 · 8.8 · 8.7 | 6.7 · 6.7 · 6.7 | 0.77 |
| All owner reads, far ones too, p99 | 75 · 74 · 76 | 83 · 83 · 81 | **1.10** |
| Thirty sites: near writes, p99 | 41 · 71 · 79 | 30 · 29 · 19 | 0.41 |
| Requests/s for each core | 3,124 · 3,394 · 3,159 | 3,457 · 3,631 · 3,221 | 1.09 |

In the one quiet pair the ten-site p99 is the same, so of that row only the steadiness is sure. Thirty sites fill that machine
with either commit, and the generator ran late in all six runs. We did not find why far owner reads are 7 ms slower. The
baseline moved a hundred times as many objects, and we guess that it so brought some nearer to their far readers.

On the register load, against `f7a87e0` and alternating, the load for each core went from 11,735 · 11,250 · 12,076 to
14,214 · 13,124 · 14,863.

## The third comparison

Commit `78c353c` against the baseline, alternating, four runs each, on a 32-core Zen 3 machine whose host was quiet throughout.

| Ten sites at peak, with slow links | Baseline | `78c353c` | Ratio of medians |
|---|---|---|---|
| Near writes, p99 | 9.34 · 11.8 · 12.1 · 8.62 | 8.05 · 8.55 · 8.37 · 8.07 | 0.78 |
| p99.9 | 28 · 106 · 30 · 31 | 10.6 · 10.8 · 10.7 · 10.9 | 0.35 |
| Requests/s for each core | 2,554 · 2,601 · 2,557 · 2,584 | 3,189 · 3,207 · 3,194 · 3,147 | 1.24 |
| Packets for each write | 9.0 · 8.8 · 9.2 · 9.0 | 6.7 in each | 0.74 |
| All owner reads, far ones too, p99 | 74 · 77 · 74 · 74 | 83 · 83 · 83 · 82 | **1.12** |

## The fourth comparison

After [some fifty fixes](close-reading.md) and no speed work. Four alternating runs each, on Zen 3.

| Ten sites at peak, with slow links | Baseline | `727d4ec` | Ratio of medians |
|---|---|---|---|
| Near writes, p99 | 10.0 · 9.34 · 9.66 · 9.36 | 7.90 · 8.42 · 8.41 · 8.32 | 0.88 |
| p99.9 | 30 · 36 · 20 · 18 | 12.0 · 11.6 · 11.8 · 11.7 | 0.47 |
| Requests/s for each core | 2,615 · 2,599 · 2,552 · 2,507 | 3,192 · 3,187 · 3,090 · 3,132 | 1.23 |
| All owner reads, far ones too, p99 | 75 · 77 · 76 · 75 | 80 · 82 · 83 · 83 | **1.09** |

The generator ran late in the third run of `727d4ec`. An earlier sitting of the same code met a contended host: p99 was 13 · 21 · 42 · 11 for
the baseline and 9.9 · 42 · 14 · 8.6, and the load for each core 1.18 times. Against `9b31764`, from before the fixes, the load for each core
was 1.02 times, and p99 8.2 ms against 8.1.
