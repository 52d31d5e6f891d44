# The tail at six times a site's peak

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

**Problem.** At 50,000 requests/s a site, near writes had a p50 of 6.7 ms and a p99 of 24 to 38. The target is 10, and **it is still missed**.

All figures are from one metro on a 32-core virtual machine, with five cores a node, 100,000 objects, eight codegen units, and runs of 6 s. Dots part runs, and only the rows of one table compare.
Commit 4c55ab6b has most of the switches and `scripts/trial`, and 3decb92c has the rest.

## It comes with checkpoints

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

## It was the scheduler, and not the disk

Single seconds still had a p99 of 30 to 60 ms. I suspected the disk's queue, zeros ahead of the log, page faults and a lock on [fresh rows](fresh-rows.md). Two runs on tmpfs, with huge pages, ruled the disk out: the p99 was **41 ms with checkpoints and 8.2 without**.

So a probe noted every round of over 1.5 ms, and `perf` said what its thread did meanwhile. The commit "Try probes and switches for the store's tail" has both. A shard thread was mostly runnable and not running.
It had left its core in `sched_yield`, which `parking_lot` calls on any contended lock, or at the end of its slice. The two waited for a core for 15 to 25% of the time between them, against 4% with no checkpoint.

My reading is this. The kernel's scheduler runs only threads that have had no more than their share, so it must pick the idle-class thread now and then. Nothing takes the core back until the next tick, which is up to 4 ms later.
A shard thread that is 70% busy cannot lose that much, and its queue grows. The cure is for **the store to give way itself**, after every 128 rows.

Two of our own rules also took the store out of the idle class, just when the node was busiest:

- **Starved** meant under a fifth of a core for 50 ms, and cost 5 s in the usual class. That covered about two fifths of the store's work. Now it is owed a tenth, and its spells begin at 20 ms and grow only if it starves again. They cover under 1%.
- **Hurried** meant a checkpoint within 0.5 s of the last, or one that replaced a shard. Now it means that a copy brought the rows, or that twice the limit waits.

All runs below have a warm-up of 12 s. The first sitting tried the idea with a signal every 0.15 ms, whose handler yields:

| | Near writes' p99, ms | Shard threads wait, % |
|---|---|---|
| As it was | 24 · 19 | 15 · 16 |
| The signal | 38 | 21 |
| **The signal, and a lenient rule for starving** | 27 · 12.0 | 9 · 7 |
| Locks that spin and never yield | 49 | 17 |
| All three | 34 · 13.6 · 12.5 | 8 · 8 · 6 |
| All three, with no idle class | 24 | 20 |
| All three, and each thread pinned to a core | 17 | 4 |

The signal lost to plain calls, though the two were never timed in one sitting. It would interrupt system calls on network file systems. The second sitting has what was kept, beside other changes to commits and turns:

| | Near writes' p99, ms | Syncs of over 1.5 ms |
|---|---|---|
| **As built** | 13.5 · 27, 18 with a trace, and 20 on a contended host | 780 to 930 on a quiet one |
| The store does not give way | 38 · 25 | 1,270 · 1,240 |
| Hurried within 0.5 s, as before. No checkpoint met that | 19 | 1,160 |
| Tables synced every 64 KiB, not 256 | 20 | 650 |
| Slices of 20 ms for client and shard threads | 16 · 16 | 900 · 800 |
| That, and 10 ms for the driver | 12.3 | 740 |
| A slice of 0.1 ms for the kernel's writer | 12.5 · 13.0 | 380 · 220 |
| The driver begins the log's writes itself, with no `ASYNC` | 16 · 10.8 | 240 · 180 |
| **Each thread pinned to a core** | 10.1, and no second over 11 | 810 |
| As built, on tmpfs | 20 | 520 |
| As built, at 45,000 a site | 10.6 | 720 |
| As built, at 40,000 | 10.2 · 12.6 · 111. The last had a sync of 147 ms | 380 to 520 |

The p99 of a run is set by its worst second, so few of these rows differ beyond doubt. Most seconds are now at 10 to 13 ms.

Pinning was not adopted. Two nodes that were not told of each other would share one core for their drivers, every thread that a pinned one starts inherits its core, and it gained nothing on separate machines at peak.
Without `ASYNC` the driver can wait for a file system's journal, which this machine's lacks.

## Smaller changes

| Change | Gain |
|---|---|
| A client thread's cache of answers replaces one at a time. It used to free 4,000 at once | That freeing was about two fifths of the running time in read batches of over 1.5 ms. Not timed by itself |
| A checkpoint copies its rows into an arena, and notes tombstones as it writes them, where it read its tables back | I expected 15% of its time. Profiles on a busy machine showed none |
| A remembered scan is one allocation | Carts' scans of the store went from 2.6% of a node to 2.5%, which is within the noise |

Two suspects were cleared. Freeing tables in slices of 512 or 128 KiB, or reusing their files, did not clearly help the syncs of a log beside them. And seconds in which a log grew by zeros had a p99 of 10 to 14 ms, like others.
Checkpoints of 32 or 384 MiB were no cure either, though both were tried under the old rules.

## What is left

- Single seconds of 25 to 60 ms remain, one or two in six. They have no move and no urgent checkpoint. The last pinned run had none, so I suspect that two busy threads get queued on one core. But pinned runs under the old rule for hurrying had them too.
- **Runs of 6 s flatter us too.** One of 36 s had a p99 of 32 ms and got worse as the store grew, on a host that was somewhat contended. With merges of six runs, and with dead rows left until they are half of the store, another had 17 and stayed level.
  That was not adopted, since it gives space back later than we promise.
- To clean a table, a merge looks each row up in the newer runs. In one profile that was 30% of the store's thread. A cursor on each would be cheaper.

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

`39c1fa68` beside 0.2.0 on a quiet host, after a warm-up of 2 s. [Later figures](figures-before-the-redesign.md#one-metro) have a longer warm-up and a contended host, so the two tables do not compare.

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
