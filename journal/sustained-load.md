# A busy node draws no object, and checkpoints are larger

**Problem.** Every run so far had lasted a minute or less. The first try at an hour, the rough on-sale at a site's peak on five machines
(`077cf9e`), held a near-write p99 of 13 to 60 ms for two minutes. Then it went to seconds, with 78 changes of leader in 340 s. The release, on the
same load, stayed at 21 ms. So the work on speed had made the main job worse, where no short run could see it.

All runs here are `on-sale --rough --rate 41667 --objects 100000` on `one-metro.json`, for 260 to 340 s, with each node and its generator on
an 8-core virtual machine. One set of five machines can be twice as slow as the next, and the same set varies from run to run. Each figure is one run.

## What it was

1. **The store fell behind.** A checkpoint came every 4 s, and the store's thread, up to 76% busy, did not merge them as fast. We saw 30 runs.
   A handler's scan sought in each of them, which was 18% of the driver, and gets were 10% more.
2. **Sales had gathered on one node.** They go to their metro's centre, for 0.6 ms. Load was in the cost, but it was measured as a wait, and a
   driver with helper threads keeps its rounds short until it is almost full. The centre ran 4.0 million turns and the quietest node 1.3.
3. **Then the remedies made it worse.** The full node sent away objects that had grown to megabytes, and drew them back when it was relieved: one
   moved 27 times. It was also judged to limp, and handed all its shards to neighbours.

Our first guess was the store alone. A filter for scans did nothing by itself, as the second row shows.

## Options

Every row but the first two and the last two has that filter. The switches were not committed.

| | Set | Near writes, p99 in ms | Avoidable misses, % |
|---|---|---|---|
| As it was | A | 4,534 | 49 |
| With the filter | A | 10,961 | 44 |
| Checkpoints of 128 MiB, not 32 | B | 210 | 27 |
| Those, and no handover from a limping node | C | 289 | 18 |
| Those checkpoints, and no load in the cost | A | 52 | 21 |
| Both of the last two | F | 11.6 | 2.5 |
| The same, and no move within a metro | B | **10.1** | 1.0 |
| That with checkpoints of 32 MiB | D | 11.7 | 2.9 |
| `e6eafbd` | E | 14.9 | 6.6 |
| The release | C | 20.7 | 25 |

So at peak the best thing to do with an object that is already in its metro is nothing. On calm nodes the centre is still worth having, and a node that is really
full must still give objects away. Hence the rule: a node that is half busy says so, and no neighbour's object goes to it for a saving under 2 ms.
Checkpoints are of 128 MiB, and they draw their sample of overwritten rows before asking any filter.

| Near writes, p99 in ms, by set | A | B | C | D | E | F |
|---|---|---|---|---|---|---|
| **The rule** (`a91da3a`) | | | 24.5 | 28.4 | | 12.7 |
| The rule, and a full node gives nothing to a busy one | 23.4 | 15.9 | | | 11.4 | |
| The release, five minutes later | 38.5 | 14.5 | 42.3 | 58.7 | 28.4 | 23.3 |

None of the six had an election or moved a large object, and none had a second over 51 ms. The stricter rule could not be told from the other, so a full node keeps its way out.
The generator was late on sets A, C and D with the new build.

## What it costs

- A busy node peaked at 400 to 470 MiB with the larger checkpoints, against the release's 180. A restart can replay four times as much log, which we did not time.
- Each core serves 4,400 to 4,900 requests/s here, and 7,000 to 7,300 with the release, which has one thread.
- A sale is not taken to its metro's centre at peak.

## What is left

The hour was not run again. On thirty machines the rough on-sale at peak still [overloads both builds](separate-machines.md#the-fourth-time).
