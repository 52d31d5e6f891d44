# Why thirty nodes missed 10 ms on 32 cores

## The problem

At peak on `world-30.json`, one machine gave near writes a p99 of 20 to 29 ms, where ten sites gave 6.4. A quarter of the
machine was idle. Each request cost 290 µs of the nodes' CPU, although the same code answers one in under 50 µs when it is kept
busy. We had put this down to "too many nodes for the machine" without finding out.

All figures are `SITES=30 scripts/bench on-sale --seconds 5 --warmup 2` on a 32-core EPYC (Zen 5) virtual machine, single
runs unless said. That machine drifted: the same binary gave a p50 of 5.5 and of 7.7 ms within a quarter of an hour. So only
runs in one table compare, and only large differences count.

## Finding it

With the data on tmpfs the p99 was 9.4 ms at the same CPU use, which pointed at the disk. But *reads* that never leave
their node had a p99 of 7.5 ms too, and they do not touch the disk. These guesses were wrong:

| Guess | Test | Result |
|---|---|---|
| Growing the log's files stalls syncs | A C probe of 30 writers, growing or written beforehand | p99 1.18 against 1.10 ms |
| The page cache is the cost of a sync | The probe with `O_DIRECT`, and with `O_DSYNC` too | p50 0.51, 0.46 and 0.47 ms; a fifth less CPU at best |
| TLB misses, under nested paging | Transparent huge pages for the heap | 3,301 against 3,302 requests/s a core, for 22 MiB more a node |
| The host takes our cores away | Gaps between profile samples | One, in 2 s of 32 cores |
| The generator's own record blocks it | That file on tmpfs | p99 15 ms, as before |
| BBR paces small packets | Reno, in a network namespace | 15.6 against 13.6 ms |
| Each round walks all twenty replicas | The profile | 8% of the node's thread for the whole flush |

The recorded history showed the way. Slow reads came in spells of about 40 ms at one node at a time, answered in bursts: not
a pause, but a thread that ran at a third of its speed. The disk has one queue, and core 31 took the interrupts of all 30,000
syncs a second, which filled 70% of it. A node that woke there fell behind, so it never slept, so it was never placed
afresh. It also kept the block layer's worker for that core waiting half of the time, and with it everybody's syncs.

Keeping everything off that core removed the tail but not the cost. The cost was cold caches. The kernel moved threads
57,000 times a second, and a node found its own memory on some other core after most sleeps.

## Options

| | p50 | p99 | p99.9 | Requests/s a core |
|---|---|---|---|---|
| The kernel places every thread | 4.78 | 19.6 | 34 | 3,783 |
| The same, off core 31 | 4.50 | 8.2 | 13 | 3,875 |
| Each metro's nodes on six cores | 4.79 | 10.6 | 15 | 4,366 |
| Each node's thread on one core | 4.36 | 10.7 | 17 | 5,033 |
| **And its log's thread with it** | 4.10 | 9.0 | 16 | 5,386 |
| That, by claims (`990fcb1`) | 4.09 | 9.1 | 12 | 5,631 |

Merely avoiding the one core gave the best p99 in that run, though 10.6 to 16 ms in six others. It leaves no CPU to spare,
and it is the load for each core that decides whether a slower machine copes.

`roost dev` could have dealt out cores to its own nodes. But two clusters on a machine would then collide, and real nodes
would need a setting. So a busy node claims a core itself, by binding an abstract socket that bears the core's number. The
kernel frees that when the process dies. A node that waits for its core longer than it runs lets go, which covers whatever
holds no claim.

`ROOST_TRY_FLOAT=1` at `990fcb1` turns it off. On ten sites the gain is 14% for each core at the same p99. On the register
load, where one node never sleeps, there is none: 29,600 against 29,300.

## The allocator

mimalloc's `_mi_page_malloc_zero` was the hottest function of the node, and its `madvise` calls held the thread for 5 ms at a
time. It reuses a freed block only after the rest of its page, which is quick when caches are warm and ours are not.

| | p50 | p99 | Requests/s a core |
|---|---|---|---|
| mimalloc | 5.73 | 20.3 | 3,433 |
| mimalloc, never purging | 6.14 | 24.9 | 3,409 |
| glibc | 5.35 | 20.9 | 3,531 |
| **jemalloc** | 4.76 | 19.2 | 3,678 |
| tcmalloc | 4.74 | 16.1 | 3,765 |

tcmalloc has no well-kept crate. jemalloc purges on a thread of its own, so an idle node has five threads and not four. The
gain of 7% is within what this machine drifts, and we did not isolate it again. The last commit with mimalloc is `d8c91ba`.

Fat LTO with one codegen unit gave 3,301 against 3,153, for a build that is several times as long. It is not on.

## 240 sites

At 10,000 requests/s, two fifths of the nodes' CPU was P-384. Both `rcgen` and rustls's `ring` provider now default to that
curve, for which `ring` has no fast code. Links open on use, about 90 to a node in such a run, and each handshake held both
ends for milliseconds. With P-256 keys (`d8c91ba`) and X25519 first (`c7690ee`), and the rest of this page, the load for each core
went from 600 to 1,000 requests/s and the p99 from 42 to 11 ms. The keys did that, and not the order: a rustls
server picks P-384 whenever both ends offer it, so it stayed in use until `70699fc` left it out.

There the simulator, which has no noise, gives 8.3 or 10.3 ms by the seed. The best path alone has a p99 of 7.8 ms or more.

What was left came and went: p99s of 10.8 and 14.6 ms, with worst seconds of 26 and 91, and no better at half the rate. It was
the emulator. Every 3 s the bench redraws the slow links, and each of 240 nodes then replaced a small file, whose blocks
the shared disk had to discard. Each also compared 287 pairs of names for each of its links. With the file written over in
place and the pairs sifted once, two runs gave 9.4 and 9.7 ms, with worst seconds of 12 and 11.
