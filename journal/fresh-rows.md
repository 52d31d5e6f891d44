# A rush's rows, out of order

**Problem.** One queue should take 150,000 keyed joins a second under 10 ms. After [the last work](call-path.md) a quiet machine held 10 ms at 60,000, and was full at about 83,000.
**It is now full at about 103,000, so the target is still missed.**

Two fifths of a join went to rows: applying them 17%, staging and sealing them 15%, and looking for two absent ones 13%. Nearly all of that keeps rows in order, and a rush never asks for their order.

## What was built

| | Change | Share of the shard's thread before | After |
|---|---|---|---|
| F | **Fresh rows.** A key that a large tree's filter has never seen goes into a batch, and another thread inserts it later | Applying: 16.7% | 4.4% |
| U | **Unsorted staged rows.** They lie in a hash table, and each entry's are sorted as it is sealed | Setting, finding, listing and sweeping them: 17%, after F | About 8% |
| S | **Shared filters.** The store's tables share two filters, so an absent key takes no search of any run | 5.9%, with under a million buyers | 3.1% |

The shares are `perf`'s, on a busy machine. On a quiet one with 32 cores, release builds in turn, by the variables of the commit "Switch the changes to a hot object's rows and to rebuilds by a variable":

`TOPOLOGY=topologies/one-metro.json CORES_PER_NODE=5 scripts/bench hot-object --fresh-keys --protocol websocket --seconds 4 --warmup 1`

| Joins a second | | p50/p99 in ms | The shard's thread, % busy |
|---|---|---|---|
| 80,000 | None | 158/2,994 · 37/129 · 36/90 | 100 · 95 · 96 |
| | F alone | 10/95 · 39/1,407 · 56/108 | 93 · 97 · 99 |
| | U alone | 17/94 · 40/1,382 · 7.7/63 | 95 · 96 · 94 |
| | S alone | 56/179 · 41/109 · 15/176 | 99 · 98 · 98 |
| | **All** | 8.9/107 · 5.9/24 · 6.1/25 | 92 · 90 · 90 |
| 100,000 | None | 170/4,041 · 147/2,783 · 153/2,865 | 100 |
| | **All** | 55/147 · 38/129 · 54/156 | 96 · 97 · 98 |
| 125,000 | All | 169/4,057 · 125/1,534 · 159/3,035 | 99 |

Every answer was right, and the neighbours' p99 stayed under 10 ms. No change alone stands out from the noise in so short a run. The ordering thread takes 1.6 µs a join on each member, so F saves no processor time in all.

## Why fresh rows are safe

Applying on another thread had been ruled out, since a turn nearly always holds a view, and each insertion would then copy its path. But a key that is surely new overwrites nothing. So all views can share one map that only grows,
and each skips the rows of later batches. Overwrites go to the old tree, which lies above it. A clear forks the map.

| Other option | Why not |
|---|---|
| Hash the keys, and sort them only at a checkpoint | The first scan, as a move makes, would sort half a million rows on the shard's thread |
| Keep entries as sorted runs, and merge those | A scan would open some twenty cursors |
| Leave rows staged, and apply 16,000 at a time elsewhere | Snapshot reads would wait for each such batch |
| One filter for the whole store | It must be rebuilt by reading every table. Merges rewrite the tables anyway, so a new filter for each doubling fills itself |

None of those was built.
