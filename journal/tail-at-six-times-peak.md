# The tail at six times a site's peak

**Problem.** At 50,000 requests/s a site, near writes had a p50 of 6.7 ms and a p99 of 24 to 38. The target is 10, and **it is still missed**.

All figures are from one metro on a 32-core virtual machine, with five cores a node, 100,000 objects, eight codegen units, and runs of 6 s. Dots part runs, and only the rows of one table compare.
Commit 4c55ab6b has most of the switches and `scripts/trial`, and 3decb92c has the rest.

## It is the disk's work

Two switches took work away, to see what it costs. One run of each, in a sitting whose host was often contended:

| | Near writes, p50 / p99 in ms | The owner's reply, p99 | A sync, p99 |
|---|---|---|---|
| As it was | 10.3 / 32 · 6.8 / 36 · 8.1 / 48 | 15 | 2.6 to 3.8 |
| No checkpoint | 7.6 / 14.3 | 8.2 | 2.3 |
| That, and a log that was grown beforehand | 6.8 / 10.1 | 5.6 | 1.3 |

A node checkpoints every four or five seconds at this rate, for about a second. Its driver and its two client threads are each 85 to 95% busy, and its two shard threads 55%. So there is no core to spare.

**A warm-up of 2 s flatters us.** After 12 s the store also merges, and its thread takes a third of a core. Reads of the store by then take a further 8% of a client thread and 15% of a shard thread, by a profile at a fifth of the rate.

## What each change gains

| Near writes' p99, ms | After 2 s | After 12 s |
|---|---|---|
| With only the table of files mended | 25 · 26 · 25 | 47 · 30 · 55 |
| **The store's work in the idle class** | 17 · 21 · 21 | 33 · 16 · 17 |
| That, and written changes kept in memory for 3 s | 32 · 21 · 16 | 24 · 18 · 17 |
| Those kept, and a niceness of 19 in place of the class | 18 · 25 · 22 | |

| In an earlier sitting, before that table was mended | After 2 s |
|---|---|
| Nothing | 49 · 24 |
| The store sleeps for 0.2 ms after each 0.2 ms | 41 · 20 |
| Written changes kept | 35 · 41 |
| Both | 30 · 24 · 32 · 20 |

**The idle class** is kept. A thread in it can starve, and a process needs a right to bring one back. So a second thread watches its progress, and a node without that right runs as before.

**The table of files.** Some reports lacked much of the client threads' time. I infer that the watchdog had replaced one, and so that something had held it for over 20 ms. A reader opens each new table of the store itself, and the kernel doubles a process's
table of files at 64, 128, 256 and so on. A probe in C showed each doubling to take 28 to 31 ms once there are threads. The node now sizes that table before it starts any. Before, 4 of 20 runs seemed to lose a thread, and afterwards none of 24. The p99 did not clearly change.

**Sleeps** left the shard threads waiting for a core as long as before. **Keeping written changes** was meant to spare all busy objects a read of the store in the same moment. It gave 3% more for each core in short runs, nothing in long ones, and takes up to a checkpoint's worth of memory.

## What is left

- Single seconds still have a p99 of 30 to 60 ms, mostly at the owner. They come only in runs with checkpoints, and I did not find their cause.
- A second reader (a model) found that the idle thread could hold a lock on [fresh rows](fresh-rows.md) for which a turn waits. It now takes those locks before it yields. That may be their cause, but it was not timed.
- A log grows by writing zeros ahead of itself until its segments are reused, which is for the first two checkpoints of any rush. Keeping full-length segments on an idle node would avoid that, for some 300 MiB of disk. Not built.

## Requests for each core at peak

The target was 0.2.0's 8,800. One run of each, at 8,333 a site:

| | For each core | Near writes | Client threads, and their switches a second | The driver |
|---|---|---|---|---|
| As built | 5,000 | 5.1 / 6.9 | 65%, 5,800 | 91%, 1,400 |
| Client threads wake at most every 0.44 ms | 5,280 | 5.1 / 7.2 | 60%, 4,700 | 84%, 2,400 |
| One client thread | 5,320 | 5.0 / 7.0 | 56%, 3,600 | 89%, 1,600 |
| Both | 5,580 | 5.3 / 7.2 | 51%, 2,200 | 87%, 2,000 |
| A resting driver looks only every 0.2 ms | 5,390 | 5.4 / 8.2 | 65%, 5,800 | 80%, 1,700 |
| All of those, with no look, and 24 calls run by the driver | 6,080 | 5.6 / 8.5 | 51%, 2,100 | 76%, 1,900 |
| One thread for everything | 8,110 | 5.1 / 7.6 | | 95%, 900 |

With the kernel's writer, a request costs 1.2 switches. I expected those to be the cost, but removing two thirds of the client threads' gained only 12%. A driver that also serves the clients is hardly busier than one that does not,
since it fills what it is spared with rounds. So only one thread comes near the target, and `roost node --cores 1` gives that to whoever wants it. No row was adopted: each pays in latency or in room for a rush, to save cores that are idle anyway.
[A guided build](profile-guided-builds.md) gains more than any mix of the first six.

## Where this began

`39c1fa68` beside 0.2.0 on a quiet host, after a warm-up of 2 s. [Today's figures](../docs/benchmarks.md#one-metro) have a longer warm-up and a contended host, so the two tables do not compare.

| Requests/s a site | | p50 | p99 | For each core |
|---|---|---|---|---|
| 8,333, the peak | `39c1fa68` | 4.8 · 4.9 · 4.9 | **6.6 · 6.6 · 7.0** | 5,330 · 5,230 · 5,340 |
| | 0.2.0 | 6.5 · 6.1 · 6.1 | 9.6 · 8.8 · 9.1 | 8,280 · 8,890 · 8,740 |
| 16,667 | `39c1fa68` | 5.5 · 5.4 · 5.4 | **8.7 · 8.0 · 8.0** | 7,540 · 7,600 · 7,800 |
| | 0.2.0 | 5.4 · 5.2 · 5.3 | 8.2 · 7.8 · 7.9 | 5,980 · 5,970 · 6,030 |
| 25,000 | `39c1fa68` | 5.7 · 5.8 · 5.8 | **8.7 · 9.6 · 10.4** | 9,440 · 9,400 · 9,410 |
| | 0.2.0 | 6.9 · 7.7 · 7.2 | 11.2 · 12.5 · 12.0 | 8,410 · 8,500 · 8,520 |
| 50,000 | `39c1fa68` | 6.7 · 6.9 · 6.7 | **37 · 24 · 38** | 13,100 · 13,300 · 13,500 |
| | 0.2.0 | 200 · 159 · 55 | Over 1% were shed twice · 6,700 | 17,000 · 17,600 · 17,300 |
