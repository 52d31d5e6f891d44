# A rush's rows, out of order

**Problem.** One queue should take 150,000 keyed joins a second under 10 ms. After [the last work](call-path.md) a quiet machine held 10 ms at 60,000, and was full at about 80,000.
**It now holds about 10 ms at 70,000, and is full at 100,000 to 113,000, so the target is still missed.**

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

## With millions in the queue

A profile at five million buyers showed two costs that short runs hide. Each figure is from one profile on a busy machine.

| Change | Before | After |
|---|---|---|
| The shared filters lie in huge pages. In a small program, that took a random read of 64 MiB from about 450 ns to 220 | Asking for them took 9.4% of the shard's thread | 2.9% |
| A checkpoint's keys rise, so the tables around one mostly do for the next | Counting overwritten rows was two fifths of a checkpoint | Under a tenth |

On the quiet machine, offered 150,000 a second with no retries, **13.1 million joins took 116 s**, where they had taken 149 and the target is 90. That is one run, of a release build in eight units.
The rate stayed between 101,000 and 134,000 with no trend, and the owner ended with 306 MiB. The queue counted at least as many buyers as were acknowledged.

## Longer slices

Sealing, reporting and waking the driver take about a tenth of a slice of 250 µs. After four steps that each left work undone, a slice is now 500 µs. [Slices of 1 ms](hot-object.md) had cost the neighbours too much.
The host kept this machine waiting for 44 to 69 s of processor time in each minute, so single figures mean little. But the longer slices won all six pairs of the queue's runs.

| p50/p99 in ms | Short slices | Long ones |
|---|---|---|
| 70,000 joins a second | 9.6/25 · 6.7/37 · 84/1,668 | **5.7/8.0 · 6.2/9.6 · 6.6/10.6** |
| 85,000 | 98/1,509 · 139/1,597 · 41/140 | 11/114 · 20/1,206 · 9.5/72 |
| Its neighbours' p99 | 9.3 · 10.7 · 8.9 | 11.5 · 10.5 · 10.0 |
| The on-sale's near writes, at 50,000 requests/s a site | 9.8/56 · 14/58 · 7.5/39 | 8.0/27 · 16/73 · 7.4/30 |

## What is left

A join takes about 8.8 µs of the shard's thread on that machine. The target needs about 5, to leave room for a short queue. What a join must do is [under 2](hot-object.md#where-a-joins-time-goes).
Instructions were not counted again: the simulator has no real store, and most of these gains are waits for memory.

| Part | Share |
|---|---|
| The handler, of which its reads are 9 | 25% |
| Ending the turn, of which staging four rows is 11 | 25% |
| Beginning it, of which the search for its key is 5 | 16% |
| Queueing, sealing and releasing | 15% |
| The watchdog, clocks and wake-ups | 13% |
| Applying | 5% |

**A run of calls that is paid for once was again not built.** Adding up what it would skip gives about 22%, so it would be full near 140,000, and hold 10 ms near 100,000. Its later handlers would run before the owner had accepted
earlier results, and each crash, block and slow turn would have to be traced to one call of it. Writing the header once for each entry is the safe part of that, and would save under 4%.

## Wrong guesses

- I expected one shared filter to cost one wait for memory. In small pages it cost over two, since a virtual machine must also walk two sets of page tables.
- An overloaded queue seemed to get quicker, since it sent fewer packets for each write. It was only refusing more.
