# The store is a merge tree, not a B-tree

The tree's own merging and the list of gaps have since been [replaced](giving-space-back.md).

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
| That, with partitioned filters and indexes (chosen then) | 5.0 | 1.8 | 19.9 | 4.9 |

The fourth row was meant only to save memory, and showed a cliff. The cache is split into shards, and a
block too large for its shard is never kept, so each get read and checksummed whole Bloom filters.
With 32 MiB a larger checkpoint would have done the same. In pieces of 4 KiB, they need so
little cache that it could shrink to a quarter.

A scan pays for a seek in every run, and no filter helps it. That is the merge tree's remaining cost.

## Filters in memory

Those timings ran with warm processor caches. In a node, decoding the index of a filter's pieces and fetching one from
the block cache, for each run, made the store 3.9% of all CPU on the register load, mostly for rows that do not exist. So
whole filters now stay in memory (b8915d1), at 10 bits a row, and so do the indexes of the levels whose size is bounded.
An absent row touches no block and no cache, and the store's share fell to 1.5%. The block cache shrank to 1 MiB.

The tree pins only what it merges or finds at start. A checkpoint's table is therefore opened a second time, pinned.

On the on-sale the share went only from 3.9% to 2.9%, in profiles of different sizes of cluster. What is left there are
rows that exist, and scans of carts. A filter of each run's spaces would spare a scan some seeks. It was estimated at
1% of a request, and not built. The block cache has four shards for each core, so by its source it keeps next to nothing
on a machine of 64 cores. That was not measured, and would slow scans of many small objects.

## Writing in slices

**Problem.** A 64 MiB move raised its bystanders' p99, and slowing the copy had not helped. The tree writes a whole table
to the page cache and then syncs it. A probe wrote 64 MiB in each way below, beside a log that synced every half
millisecond, on ext4 and a virtual disk with one queue. One run of each:

| How it is written | Takes, ms | Log sync p99, ms | Longest |
|---|---|---|---|
| Nothing | | 0.25 | 0.30 |
| Files of 32 MiB, as a checkpoint's | 40 | 7.5 | 10.0 |
| Files of 4 MiB, as a merge's | 41 | 1.4 | 1.6 |
| A sync every 1 MiB | 41 | 0.39 | 0.42 |
| **A sync every 256 KiB** | 79 | 0.26 | 0.30 |
| That, resting as long as each sync took | 186 | 0.26 | 0.29 |
| A sync every 128 KiB | 129 | 0.28 | 1.1 |

So it is the size of a burst that matters, and pacing adds nothing. 256 KiB was taken over 1 MiB for disks ten times
slower than this one. Its syncs are about a fifth of the store thread's CPU. The tree has no hook for this, so a
compaction filter that keeps every row counts the bytes, and the open table is synced through a second handle.

With `large-object --seconds 8 --every 3`, one run each, the bystanders' p99 went from 8.6 to 3.0 ms and their worst second
from 12.9 to 6.3. The second binary had other changes too. With 200,000 registers of 2,000 bytes the near writes' p99 went
from 4.4 to 3.4 ms, and the worst second from 6.8 to 3.9.

## Merging between checkpoints

**Problem.** Merges ran before a checkpoint was reported. One very busy queue had shown merges of 2.9 s, which was thought
tolerable since leaders pause. Measuring repair showed worse. A node that was refilled with 1.1 GiB got 128 MiB a second
from its four neighbours, which nothing paused, and its memory rose to 796 MiB. In one of two runs the near writes' p99
was 3.4 s in the second in which it became whole, probably because it took its shards back with that backlog.

**Chosen.** A checkpoint is reported once its run is durable, and merges go one step at a time while no checkpoint
waits. That alone was not enough: on a machine that was busy compiling, the backlog still grew past 400 MiB. So a member
that is behind also drops the chunks of a copy, which the leader sends again. Repair took 8.6 s before and
after, and its worst second now had a p99 of 7.0 ms, in one run.

At first the leader sent them again only at its timeout, so each checkpoint that a member fell behind cost 500 ms. With
checkpoints of a few KiB, 3 of 6,000 simulated runs were not whole 15 s after healing. The member now says when it is
full, and the leader goes on the moment that it is not. Taking the chunks and holding back their acknowledgement would
waste none, but would let in a whole window for each shard.

**That made something else worse.** The near writes' p99 among those 200,000 large registers rose from 4.5 ms to 26 and 14
in two runs. In the second, the bad second was the one in which the disk's counters showed 3.8 GiB of discards: one merge
now frees up to 32 runs, and the probe had shown a deleted file of 32 MiB holding up the log for 3 ms, against 0.8 ms for
one of 4 MiB. A merged table is now truncated 2 MiB at a time before it is deleted. One run then gave 4.6 ms, and 5.6 in
the worst second.

**And that made something worse again.** A copy for a repair holds a view of the store, and drops it on the node's own thread.
If a merge had retired tables meanwhile, that was their last holder, so the slices were freed there. The store now keeps
its own hold on every table, and frees the unread ones on its own thread (`b0f8d8f`). That commit blames this for a freeze of
2.2 s in the black-box audit, which was a wrong guess: timed, the calls took 39 ms.

## A copy that passed a million removed rows

The freeze came again in another seed, and broke the 5 s promise: two logs took 5.8 and 6.3 s to answer after two disks were
emptied. Both times a chat of over a million posts had lately been deleted. A checkpoint writes a mark for each of its rows,
and a scan for one live row passes over all of them, at 0.6 µs each. A repair's copy did that on the node's thread, for each
follower. The leader so lost its lease, and the next leader began its own copies. Filling a chat, deleting it, forcing a
checkpoint and emptying two disks showed freezes of 0.8 to 0.9 s, on tmpfs too and on `f7a87e0` too. The simulator could not
see it, since its store has no marks and its work takes no time.

The first cure bounded that one caller: the store said where 1,024 keys ended, marks included, and a chunk ended there.

## Every scan could do that

**Problem.** The scans are those of handlers; the pages of repair, moves, snapshot copies, exports, inspections and unsent
messages; the listing of slots; the sweeps of idempotency keys, timers, alarms and held mail; and what a new leader loads.
On five nodes with six million other rows, a class with one table of numbers had two million rows removed, or a million
timers cancelled. A checkpoint followed, and a client asked `/healthz` every 3 ms. One run each on a busy machine, in ms:

| | Deleted, before | After | Removed in no order, before | After | Timers, before | After |
|---|---|---|---|---|---|---|
| The table's first row takes | 510 | 0.6 | 472 | 0.7 | | |
| A snapshot read takes | 1,364 | 4.1 | 1,347 | 2.0 | | |
| Longest stall in `roost inspect` | 1,913, and 24 elections | 0.9 | 496 | 0.5 | 208 | 0.5 |
| In `roost list`, which inspects | 15 | 11 | 494 | 7.3 | 216 | 8.3 |
| In an export | 407 | 0.6 | 9.9 | 0.3 | 361 | 0.5 |
| In a move | 425 | 0.5 | 3.9 | 0.5 | 374 | 0.4 |

The small figures before are probably where a merge had come first. Larkspur's queue, the first suspect, removes no rows.

**Options.**

- Merging marks away before a view is published rewrites the store inside a checkpoint. Doing so afterwards leaves a window,
  and the tree's merge policy cannot be replaced from outside.
- One mark for a whole range is a new disk format, and does nothing for rows that go in no order.
- Noting what a scan found empty leaves the first scan as slow as ever.
- **Chosen:** each checkpoint reads its own tables back, on the store's thread, and keeps a list of *gaps* that scans jump.

Looking round every mark would cost two seeks for each removal. So it looks round one in 16, and round every one at the end
of a known gap. Without the second rule, the last removals that join long stretches would mostly be missed. The list is
saved beside the tables with the sequence number that it covers, so a start reads only newer tables, and a file that is old
or lost is safe. The random test found one bug before this landed: with an old file, a row that had been removed and
written again gave the same gap twice, and a later row cut only one of them.

**That left the rows removed since the last checkpoint.** They hide the stored rows that part short stretches of marks.
Just after the removals in no order, an inspection still stalled its node for 598 ms and a move for 533. A page now ends
after 256 such rows: the stalls are 3 and 25 ms, and the move takes 3.9 s where it took 0.7. A handler's scan cannot end early,
so the first took 0.7 s, on a thread of its own. A layer also used to note only the stretch at the start of a scan, so a
queue whose first row stayed was quadratic between checkpoints.

**Cost.** With the machine to itself, old and new in turn:

| | Before | After |
|---|---|---|
| On-sale at 20,000/s for 35 s, requests/s for each core | 4,967 · 5,210 · 5,627 · 5,855 | 4,856 · 5,149 · 5,387 · 5,470 |
| Its near writes' p99, ms | 6.3 · 6.4 · 6.2 · 6.5 | 6.4 · 10.1 · 6.3 · 6.1 |
| Registers in one room at 10,000/s for 10 s, requests/s for each core | 6,796 · 7,207 · 6,981 | 6,712 · 7,238 · 7,004 |
| Their p99, ms | 1.1 · 1.0 · 1.4 | 1.4 · 0.9 · 1.0 |

In the run of 10.1 ms the load generator was late too, by 2.8 ms at its p99.9 against 0.2, so the machine may have been disturbed.
The on-sale's cores did 1 to 7% less in each pair, which is within the drift between pairs but always one way. A profile of
each build accounts for little of it: the store's thread had 1.3% of the samples before and 1.2% after, and the layers 2.9% and 3.3%.

**Bounded, not cured.** A turn that cancelled 20,000 timers held its node for 0.2 to 0.5 s, probably because each looks for the
next. The limit on bytes allowed 180,000, which would outlast every lease. A turn may now touch 4,096 timers and effects.
