# One node for a whole machine

**Problem.** A node did everything on one thread, so a site's peak needed four nodes. Those made 12.7 packets a write on thirty machines,
and took the bare round trip between them from 3.7 ms to 9 at p99. One node a site made 3.6, but its thread was full.

Figures are single runs of 4 s on a quiet 32-core Zen 3 machine, which does about half of what Zen 5 does. It holds the generator too.
*Peak* is the on-sale on ten sites at 8,333 requests/s each, and *triple* is five sites at 25,000 each. Times are near writes' p50 and p99
in ms, and the last figure is requests/s for each core.

## Arrangements

All were timed before the commit in three hops and the pacing of links. `4209fbf` has them as `ROOST_TRY_*` switches.

| | Peak | Triple |
|---|---|---|
| The release, four nodes a site, which fill the machine | 13.8, 26.9; 3,835 | |
| The release, one node | 7.2, 11.8; 7,254 | |
| One thread | 8.2, 15.1; 7,435 | 449, 4,086 |
| **A worker that watches its own sockets** | 7.2, 15.4; 5,591 | 11.7, 21.8; 12,031 |
| A worker whose sockets the driver watches, as the annex's were (`HOME_IO`) | 7.9, 16.5; 5,733 | 12.9, 25.9; 12,412 |
| One thread that sleeps out a tick of 0.15 ms (`TICK`) | 7.8, 14.0; 7,642 | |
| The same, 0.3 ms | 10.2, 19.7; 8,869 | 140, 1,653, with no batch held open |
| A worker, both threads on ticks, and no batch held open | | 11.1, 22.0; 11,913 |

A worker is what lets a node take triple at all. At peak it costs a quarter of what each core serves and buys no p99: a request then
causes 0.97 context switches, against 0.36. So workers start only when they are needed, and connections move. One that watches its own
sockets was a little quicker, and goes on reading while the driver is in a turn. A tick buys 19% for 2 ms, which is the wrong trade.

Hand-offs needed no queues of batches. Requests join the inbox, which wakes the driver only if it sleeps. A round's answers are sent in
one loop, and we believed that tokio wakes a thread only if it is parked. [That was wrong](cold-turns.md#what-was-built).

## When to start one

My first guess was the driver's share of a core. But it is 100% from peak to twice that, since rounds get longer and share more. The
length of a round tells these apart: 0.26 to 0.34 ms at peak, and 0.9 ms on the median node at twice peak, with 6.4 on the worst.
Shares cannot say when to stop either, since two threads take 145% for what one did. So the node remembers the rate that was too much.

The first limit was 0.7 ms. Shape B reached it, and went from 27,000 requests/s to 42,000, but from 13,800 for each core to 8,800.
The limit is now 1.5 ms.

## What went, and what stayed

| | Evidence | |
|---|---|---|
| The annex | Workers do its job, for any kind of load | Deleted |
| Funnels, and lanes for heavy flows (`8ee8a03`) | Simulated, thirty sites of two nodes at 600,000 requests/s, one seed. Without them: 8.43 packets a write for 8.75, and far requests 1.0 ms beyond their path at p50 for 4.3. At 60,000 they never acted | Deleted |
| Shedding to siblings (`1612227`) | It cannot act with one node a site, and there a hot object's neighbours already had a p99 of 4.7 ms. Not timed with several | Deleted |
| [Claims on cores](one-core-each.md) | At 2,000 requests/s a node: 3,091 for each core and a p99 of 8.7 ms, against 2,783 and 9.6 without. No difference at peak | Kept |
| Lanes to far sites | They bound a node's links where sites have several nodes | Kept |

Without funnels, an owner with users in 240 sites again has about 3,900 packets a second on long links. That was not timed on separate machines.

## What a request costs

The profile at peak is flat: 36% kernel, 11% `h2` and HTTP, and 5% or less for each part of the core. `strace` showed no wasted calls. Link I/O
and TLS are about 5% of a busy driver, and applying entries 7%, so neither would repay a hand-off. Shards were not spread over threads.

| Tried | Result |
|---|---|
| Huge pages for the heap | 7,409 for each core against 7,609 at peak, and 10,022 against 9,673 on shape B. Not kept |
| `codegen-units = 1` | 2 to 3% at peak and 7 to 18% on shape B, two runs each, for a longer build. Not on |
| Comparing short keys by words (`e99a628`) | `memcmp` was 5% of a hot owner's driver. Kept, but not timed by itself |

Shape B had also lost 28% to reservations of ids whose registrar was near, which `763713f` ended.

## Where it ended

At `5c9550c`, in turn with the release. That has the commit in three hops and the new placement, and no longer holds a crowded batch open.

| | The release | Now | |
|---|---|---|---|
| Peak, for each core | 3,788 with four nodes a site, 7,389 with one | 7,264 · 7,170, with no worker | 1.9 times, and the target is 3 |
| Its p99 | 30.1 and 13.6 | 11.8 · 10.4 | |
| Triple, p50 and p99 | | 14.3, 2,527 · 15.4, 3,373, with two workers and a full driver | Missed |
| Shape B, for each core | 15,546 · 12,886 | 8,878 · 9,885 · 9,130, with no worker | A third lower |
| An idle node of 240 | | 25 MiB, 6 threads, 0.4% of a core | |

Shape B now takes 700 packets and 250 syncs for 1,000 requests, against 335 and 100. I suspect the end of the held batch (`521f15b`), but did
not isolate it. Nor did I find why triple's p99 rose from 22 ms: it was already 1.7 s at `20d84dc`, with the first limit for workers.
On this machine neither the release nor any arrangement kept up with 100,000 writes/s to one object, since the driver was full.

## Why triple got worse

Late in the work, 25,000 requests/s a node went from a p99 of about 25 ms to seconds. Two changes had met. One had deleted the driver's
rule for a crowded node; with it back (`9778d8f`) one run on a busy machine gave 98 ms. The other is [placement](placement.md), which took
sales to their metro's centre and knew nothing of load. In that run two nodes of five used 1.7 and 1.8 cores, and the others 1.0 to 1.1.
We read that as the centre's driver being full, but did not run with centring off. [Load is now part of placement's cost](placement.md#load).
