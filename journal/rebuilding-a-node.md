# Rebuilding a node, and starting one

## The problems

1. In 2 of 13 runs of the checker on a very busy machine, a node answered nothing for 8 to 9 s just after emptied members returned.
2. Rebuilding a lost node took other writes' median from 5 ms to between 28 and 92, and 43 s and 1 GiB of memory for 1 GiB of data.
3. A start took ten times the memory of service.

## The stall

A shorter stall was caught with its stack: the driver was reading the store's blocks for a copy. A checkpoint's summary holds up to 256 KiB of each
shard's log, and shared its block with the last rows of its run. No cache holds such a block, so each seek near those rows loaded and checked megabytes. A copy
made several seeks for each object in each run, and was paced by an estimate that knew nothing of this. The 9 s stall itself was never caught with a stack,
so this cause is likely, and not proved.

The summary now has a table of its own. And the rows of a shard's copy are read by a thread of their own, so the driver no longer waits for them, whatever they cost.
Moves, snapshot copies and exports still read their pages where they did.

## Options for reading on another thread

A page must be as of its piece's last entry. Only the last of these was built, so the others have no figures.

| Option | Why not, or why |
|---|---|
| A new view for each page | While a view is held, the shard's next write copies its whole table of changed spaces |
| Send whole tables | A table holds several shards, and a shard lies in every run. It also needs a new message, a new step on the receiver's disk, and the old way beside it for 0.2.0 |
| **One view, less the rows that have changed since** | The receiver has those from the entries. The pieces are what 0.2.0 sends and takes, so the [argument for safety](copier.md#why-it-is-safe) stands |

The changed keys are noted on the reading thread, and forgotten for a new view at 8 MiB. The store is read 2,048 rows at a time, where it took three or more seeks for each object.

## The receiver

- An object of over 512 bytes became a tree, at about four times its bytes. A space's first edits now stay packed up to 8 KiB.
- Copies ran up to four checkpoints ahead of the one in flight. They now run one ahead, and count twice.
- Each of twenty streams had 4 MiB in flight. Each now has twice what its round trip needs, and 256 KiB at least.

## Measured

Five nodes on a quiet 32-core machine with one disk. 2.4 million keyed appends to 640,000 ids made a store of about 410 MiB. One node was then emptied, while the other
four took 2,080 writes a second. Latencies are the median second's. Each row is one run, of a trial build with the pace and the bounds as variables, before shard threads were on.
All but the first have the reading thread, the packed layers and the counting twice.

| Pace | Window | Checkpoints ahead | Healthy after | Peak memory | Others' p50 and p99 | The worst second's p99 |
|---|---|---|---|---|---|---|
| No rebuild | | | | | 4.3 to 4.7, and 8.3 to 10.1 ms | |
| Before | 4 MiB | 4 | 10.5 s | 467 MiB | 29.7, 67.8 | 112.5 |
| 1 | 4 MiB | 4 | 6.5 s, for 330 MiB | 366 MiB | 5.3, 11.3 | 12.4 |
| 1 | 4 MiB | 1 | 9.2 s | 268 MiB | 5.5, 13.2 | 14.1 |
| 1 | 256 KiB | 1 | 8.7 and 7.9 s | 299 and 285 MiB | 5.6, 12.4 | 13.8 |
| **2** | **256 KiB** | **1** | **6.8 s** | **313 MiB** | **4.6, 9.6** | **11.9** |
| 4 | 256 KiB | 1 | 6.0 s | 312 MiB | 4.5, 9.4 | 9.7 |
| 4 | 1 MiB | 1 | 7.3 s | 280 MiB | 4.6, 9.7 | 11.2 |

The aim was three times as quick, and this is one and a half. The receiver's store thread is busy for 5 s of the 6.8, at about 1 µs a row, so no pace helps further.
Writing each shard's tables on a thread of its own would. A faster pace was expected to hurt others more, and hurt them less. The receiver's driver also worked less, but why was not traced.

With all five nodes and the load on eight cores of a busy machine, and a store of 200 MiB, 0.2.0 took 4.5 s and 355 MiB, with others' p50 and p99 at 13 and 31 ms.
The final build took 2.7 and 2.0 s and 195 and 283 MiB, with others at 7.3 and 17 ms. A store of 1 GiB was not run.

## What went wrong

Two stories with very slow copies failed. Eight pages were read ahead whatever the pace, so entries waited seconds behind them. A task now reads 8 ms of the pace.
And rows that had been removed since the view were left out but still charged for, which slowed the copy of a shard with many short-lived rows.

## A start

It read every segment whole, and then kept every entry that it replayed, since nothing on the disk said which had been trimmed. Now it finds the frames a MiB at a time, and reads each again in its turn.
A member also logs its trims, with its next entries, once they come to 256 KiB. Replay could not trim by itself: it cannot tell whether a stand-in helped to commit an entry, and such entries must be kept.
0.2.0 could not read that record, so it waits for `finish-upgrade`.

After 1,500 overwrites of one value of 200 KB, with 105 to 288 MiB of log, followers now start in 38 to 40 MiB and serve in 43 to 49. They had started in 312 to 454.

## Quicker again

Two limits lay close together, so lifting either alone gained nothing. The receiver's store thread took 0.6 µs a row. And a page was charged 32 bytes for each row and 256 for each object, which for small objects is over twice what it sends.

The same bed, with release builds in eight units, 2 million appends and a store of about 315 MiB. The other four nodes took 2,080 writes a second.

| | Healthy after, s | Peak memory, MiB | Others' p99 in the median second, ms | In the worst |
|---|---|---|---|---|
| 0.2.0 | 5.7 · 4.9 · 5.9 | 518 to 533 | 65 to 99 | 132 · 133 · 167 |
| As above | 4.8 · 4.4 · 4.0 | 288 to 314 | 8.0 to 9.5 | 13.2 · 10.0 · 8.5 |
| Pages are paced by their bytes | 4.2 · 4.6 · 3.7 | 258 to 294 | 7.6 to 7.9 | 12.5 · 8.7 · 8.6 |
| That, and two more threads write the tables of a checkpoint that follows closely on the last | 2.6 · 3.6 · 2.2 | 366 to 384 | 7.5 to 7.7 | 8.1 · 8.0 · 9.0 |
| That, at half as much pace again. Not kept | 3.1 · 2.7 · 2.6 | 340 to 349 | 7.4 to 8.2 | 9.7 · 8.1 · 8.6 |
| **As kept**, in a later sitting: the first checkpoint has those threads too, and no key is searched for among the tables | 1.9 · 1.9 · 2.3 | 352 to 385 | 7.7 to 8.2 | 8.9 · 8.7 · 8.2 |

The first five rows ran in turn. The last is three rebuilds of one cluster, and its two changes were not timed apart. 0.2.0 took 6.0, 4.6 and 15.5 s beside it, but the host was busy then.
Against the first row **it is 2.7 times as quick, where the aim was three.** The receiver's driver is now busy for 1.5 of the 1.9 s, decoding pieces and packing their rows.

One thread still gathers the rows, since a thread for each shard would leave twenty small tables. Ordinary checkpoints get no more threads, which would take cores from requests.

## In turn, on a busy machine

Two clusters took a million appends each, and then lost three nodes in turn, on 19 cores with a load of 60 to 110. 0.2.0 rebuilt 139 MiB in 5.9, 4.4 and 5.0 s. This build rebuilt 180 MiB in 4.8, 3.3 and 3.0 s, **only 1.2 to 1.7 times as quickly.**
Others' median write took 84 to 145 ms and 12 to 22. On a quiet machine, by itself, this build took 2.1, 2.4 and 2.4 s for 268 MiB. The driver and the store's thread were each busy for 1.4 to 1.8 s of that, so both must gain.
Of the driver's time, 43% installs rows, 25% reads and decodes pieces, and 10% logs them. Nothing was changed.
