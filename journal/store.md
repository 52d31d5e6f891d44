# The store is a merge tree, not a B-tree

**Problem.** A checkpoint writes a row or two of each of thousands of small objects, scattered over
the key space, and shares its disk with a log whose syncs are on the path of every write.

**Tried.** `redb` 5.0.1, a copy-on-write B-tree, and `lsm-tree` 3.1.10, the tree inside `fjall`
without its journal and threads. Both are in commit d62b991, behind the same three methods, each with
a 32 MiB cache. `examples/store.rs` runs 24 checkpoints of 30,000 two-row writes, back to back, on
skewed objects of five rows, while another thread syncs 512 bytes each millisecond. 40,000 objects is
a node's usual share. Ranges are over three runs on a 32-core machine that was also compiling.

| | Merge tree, 40,000 | B-tree, 40,000 | Merge tree, 400,000 | B-tree, 400,000 |
|---|---|---|---|---|
| Bytes written for each byte changed | 1.9 | 18.4 | 5.8 | 54.4 |
| Checkpoint CPU for each write, µs | 2.0 | 3.2–3.8 | 6.7–6.8 | 10.9–12.5 |
| Log sync p99 meanwhile, ms (0.2–0.3 in calm) | 0.9–1.2 | 3.8–4.2 | 1.1–1.4 | 2.5–3.7 |
| Longest log sync, ms | 2.0–4.1 | 9.1–11.2 | 2.0–4.6 | 5.4–11.6 |
| Get, µs | 1.6 | 0.7–0.8 | 3.2–3.3 | 4.7–5.6 |
| Get of an absent row, µs | 0.3 | 0.6–0.7 | 0.5 | 4.6–5.4 |
| Scan of one object, µs | 6.3–6.6 | 1.6–1.7 | 10.6–11.1 | 6.8–7.6 |

**Chosen.** The merge tree. It writes a ninth as much, and disturbs the log a third as much. It reads
more slowly while everything is cached, but absent rows, which every new object and idempotency key
asks for, are cheaper. It also checks each block's checksum on reading; `redb` checks only in a pass
over the whole file, so a bit that flipped after start would be served.

**Two traps, found in its source.**

- Readers take a lock that a writer holds while it syncs the list of tables, so a read on the event
  loop could wait for several fsyncs. A view now clones the list once and reads the tables directly.
  That uses undocumented items, which is why the version is pinned.
- It writes a checksum for that list and never compares it. We compare it at start. A test flips a bit
  in every byte of every file of a small store, and expects the right rows or a reported failure.

## Tuning

One run of the same example for each setting, on a busy machine, at 400,000 objects and with five
sorted runs unless it says otherwise.

| Setting | Get, µs | Absent row, µs | Scan, µs | Amplification |
|---|---|---|---|---|
| Defaults, 32 MiB cache | 5.2 | 1.2 | 23.3 | 5.4 |
| A restart point every 4 rows, not 16 | 4.9 | 1.3 | 19.5 | 4.9 |
| That, merging after 2 checkpoints, not 4 (three runs) | 8.5 | 2.8 | 13.7 | 10.2 |
| Restart every 4, 8 MiB cache | 42.0 | 39.1 | 28.5 | 4.9 |
| That, with partitioned filters and indexes (chosen) | 5.0 | 1.8 | 19.9 | 4.9 |

The fourth row was meant only to save memory, and showed a cliff. The cache is split into shards, and a
block too large for its shard is never kept, so each get read and checksummed whole Bloom filters.
With 32 MiB a larger checkpoint would have done the same. In pieces of 4 KiB, they need so
little cache that it could shrink to a quarter.

A scan pays for a seek in every run, and no filter helps it. That is the merge tree's remaining cost.

## One very busy object

Merges run on the checkpoint thread, before the checkpoint is reported, so a long one delays the next.
A hundred checkpoints of 150,000 new random keys each, which is 150 s of a queue at 100,000 joins a
second, took about 60 ms of CPU each, and every fourth took 0.4 s at first and 2.9 s at the end. Writers
are paused once about 5 s of such changes are waiting, so that is expected after several minutes at
that rate. Merging in steps between checkpoints would be the cure, and is not built.
