# The store lists parts of tables, so a range goes without being read

**Problem.** A node that had 586 MiB written to a log and deleted, three times, kept 999 MiB with nothing live. A deletion
wrote a tombstone for each row, and those freed nothing until merges took them to the last level, which an idle node never
did. One merge kept all of its inputs until it ended, so 210 MiB of data filled a disk of 400. Log segments never shrank.

## Options

**`lsm-tree` as it is** was ruled out from its source, and not measured. `drop_range` drops only tables that lie wholly within
the range, whatever their age, and not in one step with a checkpoint, so it would take rows that were written after the deletion
or, after a crash, leave half an object. A compaction filter can drop rows, but only in tables that the policy picks. The policy
cannot be replaced, since its trait names private types, and the one merge that can be asked for rewrites everything at once.

**RocksDB 7.8.3** has range tombstones. `examples/rocksdb.cc` in commit 0e362f2 gives it the load of `examples/store.rs`, with no
log of its own, no compression, and the same filters and cache.

**Our own manifest over `lsm-tree`'s tables** (c70967f). A run lists parts of tables, as Pebble's does. Clearing a range lists less.

400,000 small objects, and then one of 10 million rows that is deleted. One run each, on 32 cores at a load of over 50:

| | e6eafbd | RocksDB | Manifest |
|---|---|---|---|
| Bytes written for each byte changed | 5.3 | 8.5 | 3.2 |
| CPU for each write, µs | 8.4 | 11.6 | 7.5 |
| A get, an absent row, a scan, µs | 5.5, 0.8, 12.4 | 9.6, 2.2, 14.5 | 6.8, 1.0, 16.3 |
| Written for the large object, MiB | 2,375 | 1,674 | 910 |
| Its deletion takes | 11.1 s, and writes 185 MiB | 21 ms | 3 ms, and writes under 1 KiB |
| Its space | Mostly kept: the store has 668 MiB | Kept until `DeleteFilesInRange` and `CompactRange`, which take 0.7 s | Back in 1.0 s |
| Log syncs meanwhile, p99 and longest, ms (3.7 to 3.9 and 6.0 to 6.9 in calm) | 4.2, 75 | Not measured | 5.6, 6.8 |

**Chosen:** the manifest. RocksDB would still need our code to say what to compact and when, its reads were slower, every tenant
would compile C++, and the upgrade would copy every row. The manifest takes over old tables where they lie. The price is that
merging is now our code, and that `lsm-tree` stays pinned, since its tables are public but undocumented.

The index of gaps is gone. A long stretch of tombstones has no row in it, so it is cut out like any cleared range.

## Knowing what is dead

Reading the old value of every row that a checkpoint writes would cost a get each. Sampling one key in so many would miss
a few large rows among many small ones. So each table knows its largest entry, and a row is looked up with a chance of that size in
4 KiB and counted that many times over. Tables with any large row are counted exactly.

## Results

`scripts/disk-space`, one run each, on the fullest node. The new figures are from builds between c70967f and ed9ad05.

| Drill | e6eafbd, MiB after 60 s | Now, MiB | After, s |
|---|---|---|---|
| `delete`, 586 MiB three times | 999 | 0.6 | 40 |
| The same at ed9ad05, which lets 4 MiB stay dead. The drill ends below 8 | | 7.8 | 40 |
| `crash`, 100 MiB | 171 | 0.6 | 51 |
| `crash`, 586 MiB, one node killed with 387 MiB left | | 0.6 | 53 |
| `overwrite`, 100 MiB | 171 | 0.7 | 44 |
| `move`, 100 MiB | 173 | 0.6 | 43 |
| `replica`, 100 MiB | 51 | 0.5 | 46 |
| `abandon`, 100 MiB: the senders, the receiver | 167, 25 | 0.6, 0.3 | 48, 37 |
| `full-disk`, with 256 KiB free: 100 MiB before, 210 now | 90 | 0.5 | 46 |
| `small-disk`, 210 MiB on 400 | Filled, and the node stopped | At most 274 | |

Nodes of e6eafbd that kept up to 225 MiB of a deleted log were upgraded, and killed four times as they started. They had
1.4 MiB after 36 s, and another log read back whole. Expiry takes the path of a deletion. Trimmed logs are tested only on the store.

Most of those seconds are the wait for a checkpoint, whose age went from about 40 s to 30 to fit the minute.

## What it costs

A read's cost follows the number of runs, so the example now averages over 24 checkpoints. Old and new side by side, two runs each:

| | 40,000 objects, before | After | 400,000, before | After |
|---|---|---|---|---|
| Get, µs | 3.6 · 3.5 | 4.2 · 3.8 | 5.1 · 5.6 | 5.8 · 5.2 |
| Absent row, ns | 345 · 299 | 360 · 339 | 625 · 679 | 722 · 653 |
| Scan, µs | 13.0 · 11.7 | 9.7 · 9.7 | 16.8 · 17.3 | 16.2 · 14.8 |
| Checkpoints and merges, µs for each write | 3.4 · 3.3 | 4.8 · 4.6 | 9.4 · 9.2 | 7.6 · 7.2 |

So scans are cheaper, gets are up to 16% dearer, and a small store's own thread works harder. On the on-sale at 8,000 requests/s for
90 s, that thread took 3.9 and 3.8 s of ten nodes' 104 and 117, against 2.3 and 1.8 of 101 and 107. The builds differed in much else.
A profile of that thread is flat, and mostly the writing of checkpoints. Earlier checkpoints may explain it, which was not shown.

Clearing 240,000 rows that are still in memory took the node's thread 70 ms, and 900,000 took 281. Splitting the map takes under 0.1 ms.
With many recent rows on both sides of the range too, it costs as much as the fewest of the three, about 22 ms for 80,000 each.

## Wrong guesses

- Sweeps were blamed for the store thread's share. Letting 4 MiB stay dead, not 1, changed nothing that one run shows.
- A hash index in each block was meant to win the gets back. It made no difference beyond the noise.
- Joining the two sides of a cleared range with `append` rebuilds the whole map, however few rows went.
