# What a request costs, and what was done about it

The goal was 21,500 requests/s for each server core on the *register load* (the benchmarks' shape B):
100,000 registers by a Zipf law, a
quarter writes, five copies, TLS and fsync on. That is 46 µs of CPU for each request, over all five
nodes. The load is wrk on 64 connections to one node of `topologies/one-room.json`.

The first whole version took 90 µs. `perf` split that as follows.

| Share | Where |
|---|---|
| 53% | The four nodes that no client talks to |
| 42% | System calls, on all five: sockets, syncs, and waking threads |
| 10% | `send` to clients alone, most of it waking the client's thread |
| 9% | glibc's `malloc` and `free` |
| 2% | Handlers, with their JSON, on the busy node |

The guess beforehand had been JSON and copies. In fact the largest cost does not come with a request
but with a *batch*: a packet to each peer, a sync on three, and two or three thread wake-ups around
each of those. On these virtual machines waking an idle core is dear.

## Keeping a batch open: kept

A batch used to end whenever the node had looked at all that was waiting, which was every 10 to 12
requests. Now a crowded node answers its reads and goes round again before it sends anything, for as
long as each round brings more requests. It never sleeps on an open batch, so it adds no wait when
there is nothing else to do.

Quiet 32-core machine, commit `fe0fbfc`, three alternating runs of 5 s on a fresh cluster:

| Longest hold | Requests/s for each core | p99 ms |
|---|---|---|
| None | 9,353 · 9,822 · 8,128 | 4.8 · 4.5 · 5.2 |
| 1 ms | 11,899 · 10,619 · 9,805 | 5.1 · 6.3 · 6.1 |
| **3 ms** | 12,284 · 12,242 · 10,860 | 6.5 · 6.6 · 7.0 |

It applies only where the usual batch has four requests or more. The on-sale at peak has far fewer, and
its latency is the figure that matters most.

Spacing log entries by a timer had been tried before and saved little (see
[two-followers-first.md](two-followers-first.md)). On the register load, on a busy machine, 2 ms of spacing gave
12,100 against 10,100. It leaves forwarded requests and acknowledgements unbatched, and sleeps.

## Lingering for more requests: dropped

With 64 clients, 37% of requests wait for a peer, so a batch could in theory gather 170. It gathered
about 45. Waiting through gaps of 150 or 300 µs (commit `666efe6`) cut the busy node's packets for each
request by 12 to 27%, but gave 13,900 for each core against 14,900 without. Those were single runs on a
busy machine, so the loss may be noise, but there was no gain to pay for a timer.

## Spacing wake-ups: dropped

At 2,000 requests/s for each node nearly every event finds the node asleep. Commit `fe0fbfc` can make
a node sleep on until a least time has passed since it last woke. On-sale at peak on ten sites, quiet
machine, medians of three:

| Least spacing | Requests/s for each core | Packets a write | Near write p50 | p99 ms |
|---|---|---|---|---|
| **None** | 2,759 | 7.0 | 4.88 | 8.1 |
| 150 µs | 2,894 | 6.8 | 5.18 | 8.7 |
| 300 µs | 3,241 | 6.4 | 5.58 | 8.7 |

A write visits nodes about six times and pays at each. Packets hardly merge, because one peer gets only
about 400 a second. On the register load it gained nothing (11,722 against 12,242).

## Setting the alarm exactly: kept

The timer used to be left to ring early rather than be set again, to save a system call. But a needless
wake-up costs more than the call. Emulated links were also late: a 4 ms round trip took 4.22 to 4.31 ms
at the median, with the work at both ends, outside the promised 0.2 ms. Setting the alarm 50 µs early
made that 4.11 to 4.21, and the second-fastest of 150 was never under 4.07. Together the two changes
took the on-sale's near write p99 from 8.0 · 8.4 · 9.1 to 7.7 · 8.4 · 8.1 ms, and gave 2% for each core.

## mimalloc: kept

Allocation fell from about 9% of the profile to about 4%. An idle node's private memory rose from 1.3
to 2.0 MiB. It was not timed by itself: runs on the busy machine could not resolve 5%.

## Direct I/O for the log: not built

A C probe of 2.5 kB appends took 69 to 72 µs of CPU for each sync through the page cache, 59 to 74 with
`O_DIRECT`, and 53 to 69 with `O_DSYNC` too. At best that is 2% of a request, for aligned buffers and a
file system that must support it.

## Where it ended

Commit `1cc99d0` beside the peers, in one sitting: 11,525 requests/s for each core on the register load, against
etcd's 1,322 and bare hyper's 45,088. That is 8.7 times etcd, or 10.0 times with each held to a p99 of
10 ms, and a quarter of hyper. It is not 21,500. That machine ran hyper at half, and etcd at 61%, of
the rates from which the goal was set, and on the busy development machine Roost's own figure ranged
from 12,000 to 15,500 within the hour. [The benchmarks](first-release/README.md) have the whole table.

Shape A of the benchmarks, which has the same path but no births and no store reads, gives 26,579. The
profile of the register load is flat:

| Share | Where |
|---|---|
| About 30% | Packets, syncs and wake-ups between nodes |
| 12% | `send` to clients |
| 10% | Checkpoints and compaction |
| 8% | hyper and our HTTP code |
| 5% | Applying entries, on five nodes |
| 5% | Reads of the store, mostly for ids that do not exist yet |

About a fifth of its requests name such an id. Its registrar is usually another node, so all five nodes
lead busy shards and each pays for batches of its own. More connections make larger batches: 256 gave
20,400 for each core on the development machine, but at a p99 of 14 ms.

Not tried: fat LTO, and syncing through `io_uring` to save the hand-offs to and from the log's thread,
which are about 6% of the profile.

## HTTP/2: a thinner client, and no codec of our own

At 2,000 requests/s for each node, HTTP was about 15% of a node's thread and 30% of the load generator.
Nearly half of both was the kernel, mostly waking the other side. hyper's pooled client passes each request
to a second task and starts a third for the response, and our attempts set two timers. The client now puts
its frames on an `h2` connection itself, with one timer (`2ee46fb`). The generator's cost fell from 55 to
50 µs a request at 20,000 requests/s (one pair of runs), and from 54 to 33 in a surge, where it also has less
backlog to hold. The node's futures no longer keep copies of the request (`c8d9aea`), which gained
nothing on the register load: 23,500 requests/s for each core against 24,300 before, in one pair of runs.

HPACK's Huffman coding, `Server-Timing` included, is 1 to 3% on either side, and `h2` cannot turn it off. An
HTTP/2 codec of our own, with no task for a stream, might save 12% of all CPU at that rate, by the profile.
It was not built: it would face the open network, and `h2` has years of fixes for hostile peers.
