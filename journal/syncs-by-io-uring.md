# The event loop writes the log itself

A trace of near writes at peak gave the sync 2.2 ms of 8.3: 0.83 until it was asked for, 0.16 until the log's thread woke, 0.71 for the write and
`fdatasync`, and 0.46 until the driver saw that. A prototype that wrote to a ring which no start replayed saved 0.8 to 1.0 ms, on six cores for five nodes.

## What was built

The format did not change. Frames already began at sectors and never shared one, and short ones already took turns in two sectors, so
[a torn write](torn-sectors.md) could not reach a synced record. Direct I/O only adds zeros to the end of a frame's last sector.

| Question | Answer | Why |
|---|---|---|
| Several frames in flight? | No | Frame 2 could be durable without frame 1. Replay calls that damage, and so does the last release, which must still open the log. |
| Direct I/O on the thread too? | Yes, on the same handle | Mixing cached and direct writes to one file makes the kernel invalidate pages, and it reports a failure of that as `EIO`. |
| Who grows a segment? | The log's thread, once under 128 KiB is left | Growth changes metadata. It syncs by a handle of its own, since a failed write is reported once to each handle. |
| A short or cancelled write? | The thread writes the whole frame again | Nobody has been told of it. The kernel cancels a write if the watchdog has replaced the thread that began it. |
| A write that outlives `kill -9`? | A start waits for a lock on each segment | The process and its lock on the folder end without waiting for direct I/O. The old write could have landed on a new frame. We found this by reasoning, and have not seen it. |

## What each part gains

One metro at peak with 20,000 objects and no slow links, on a quiet 32-core machine with five cores for each node. Six shuffled runs of 4 s each, with the median and the range. The commit
"Try five ways to sync the log" has the switches.

| Near writes, ms | p50 | p99 | Requests/s for each core | Syncs a write |
|---|---|---|---|---|
| A thread, the page cache, and `statfs` after each sync | 7.54 (7.42 to 7.78) | 10.33 (10.12 to 10.76) | 6,040 | 0.38 |
| Direct I/O, and `statfs` once a second | 7.48 (7.19 to 7.64) | 10.32 (9.85 to 10.49) | 6,080 | 0.39 |
| **And `io_uring`** | 7.00 (6.65 to 7.39) | 9.71 (9.33 to 10.39) | 6,310 | 0.45 |
| That, begun on the loop's own thread | 7.05 (6.81 to 7.29) | 9.79 (9.56 to 10.10) | 6,350 | 0.47 |

So it saves half a millisecond, and not the prototype's whole one. Direct I/O and the rarer `statfs` gain nothing that we could measure. The figure for each core leaves out the kernel's own threads.

A first sitting was wasted. Threads then still came and went by load, and the p50 of one variant ran from 5.4 to 7.4 ms with their number. Growing segments ahead was switched only in that sitting,
so it has no figure. It is kept since, at peak, a fresh segment would otherwise make about one sync in 60 change the file's length.

## On which thread the kernel begins the write

By default `io_uring` tries a write on the calling thread, and promises not to block there. We timed the call by itself with a C probe: 4 KiB, direct, durable, every millisecond.

| The call, in ms: p50, p99.9, worst | At once | With `IOSQE_ASYNC` (built) |
|---|---|---|
| ext4 with no journal | 0.033, 0.38, 0.43 | 0.007 to 0.013, 0.15, 0.15 |
| ext4 with a journal, beside another writer | 0.031, 2.0, 4.1 | 0.010, 0.30, 0.53 |
| The same, on a disk that hangs for 300 ms at a time | worst 0.9 | worst 0.4 |
| A frozen file system | worst 0.2 | worst 0.05 |

The whole write took 0.28 ms either way in the first row. We put the 4 ms down to the update of the file's time, which goes through the journal, and expected a hung disk to hold the call
for good. On this kernel, 7.3, it did not. We still leave the write to the kernel's worker: that costs the loop a third as much, and holds on any kernel and file system.

## Testing

`ring_as_calls.c` takes each write out of the ring, makes it by `pwrite64` and `fdatasync`, and posts the outcome back. So the old tests of full and failing disks
cover the new path. `torn_until_synced.c` makes a kill the worst power cut. With completions posted before their sync, the test lost the last answered write at its first cut.

By hand we also wrote 450 frames through the real ring: on ramfs, which refuses direct I/O, and on loop devices with sectors of 512 bytes and of 16 KiB. All were there afterwards, and each device counted over 510 flushes.
No real power was cut.
