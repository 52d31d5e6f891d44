# What a request costs on three kinds of thread

**Problem.** With [shard threads](shard-threads.md), the driver was full at 40,000 to 50,000 requests/s a site. The targets were 50,000 with a p99 under 10 ms, and half as many requests again for each core as 0.2.0 serves when overloaded.
**Both are missed.** This is the profile that explains it.

## Where the time goes

The totals are from a 32-core machine with five cores for each node, one metro, and 40,000 requests/s a site. The shares are from `perf` on another machine, at 12,000. Neither build had LTO.

| Threads | µs a request | Shares |
|---|---|---|
| Client | 39 | `h2`, hyper and tokio 45%, our HTTP 27%, finding a snapshot's rows 9%, handlers 8%, kernel 8%, applying 3% |
| Shard | 29 | Gates, keys, headers and placement 48%, applying 18%, handlers 16%, consensus 14%, kernel 5% |
| Driver | 19 | Routing 16%, kernel 16%, consensus 13%, encoding and decoding 13%, snapshots 9%, links 8%, TLS 6%, applying 4%, the loop itself 16% |
| The store and the kernel's writers | 3 | |
| All | 90 | |

It is flat. Apart from `memmove`, at 6 to 11%, no function of ours has over 4% of a kind of thread. The allocator has 6% of each, locks 0.1%, and page faults 1%. The largest leaves are first touches of
a table's bucket, a tree's node or a count that another thread wrote. So cache misses set the cost more than instructions do.

## The roofline

Five cores give 100 µs for each of 50,000 requests. At 90 µs, with threads that cannot share each other's work, one of them is full, so five cores cannot hold 10 ms there. With eight, the driver is the limit.
It took 68% of a core at 8,333 requests/s and 77% at 40,000, since its rounds grow with the load and most of its cost is by the round. Its cost for each further request was about 7 µs in the large batches of an overloaded run, on the faster machine.
That suggests a ceiling between 70,000 and 100,000, with rounds too long for 10 ms well before it. We could not measure that: on the seven cores that are left, the generator is 25 to 200 ms late from 40,000 a site.

## What each change gained

| Change | Gain | |
|---|---|---|
| [Followed entries leave the driver](followed-entries.md) | The driver from 90% of a core to 77% | Kept |
| A packet is encoded in one pass, where a first one counted its size, and short numbers need no call | The counting pass was about 1.5% of the driver. The numbers were not timed | Kept |
| Pending requests are boxed | The gateway from 6.3% of the driver to 5.7%, in one pair of profiles | Kept |
| A known location is not written again | 1.8% to 1.3%, in that pair | Kept |
| A link's chunk has room for a second frame | 1.2% to 0.8%, in that pair | Kept |
| [A pool of connections is spread evenly](client-threads.md#a-pool-of-connections) | Not timed | Kept |
| Huge pages for the heap | 11,320 and 11,390 requests/s for each core against 11,015, in runs with like batches | Not kept. 3% is at the edge of the noise, and each arena would round up to 2 MiB on an idle node |
| A 32 MiB cache of the store's blocks | 10,970 and 11,130 against 11,015 | Not kept |
| [Rests for client threads](client-threads.md#wrong-guesses) | None | Not kept |

I expected the allocations to matter, and then the 23 row reads of a new id. All allocating is 6%. In the rough on-sale, looking ids up was about 2% of a node, once the entries that it applied by the way are left out.

## Not built

- Boxing deliveries and replies would halve an envelope's 312 bytes, which are moved about eight times. That is at most 5% of the driver, less two allocations that another thread frees.
- A reply's eight headers are about a tenth of a client thread. Programs may rely on all of them.
- The only large part is HTTP/2 itself, a fifth of all the time. The WebSocket already avoids it.

## Beside etcd

The register load, by `wrk` on 64 connections, with five nodes or members on six cores of a busy machine. So each node had one thread. Release builds, in turn, 5 s each:

| | Requests/s for each core | p99 ms |
|---|---|---|
| etcd 3.4.16 | 1,947 · 1,995 · 2,090 | 19 · 19 · 18 |
| 0.2.0 | 7,578 · 6,303 · 8,249 | 7.1 · 19 · 6.2 |
| Now | 7,529 · 3,405 · 7,360 | 7.4 · 338 · 8.1 |
| Now, six more runs by itself | 6,411 to 10,205 | 5.8 to 9.7 |

That is about 3.7 times etcd, as 0.2.0 is here, and **ten times is missed**. The slow run did not come again, and its cause is unknown. Compilers shared the disk.

Clients that each wait for their answer make small batches: about twelve requests each at the gateway. Socket writes and waits for events took about a quarter of the time, and handlers 3%. Only longer batches would help, and
[those were tried](cadence.md#the-open-batch-came-back).
