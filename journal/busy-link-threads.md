# Busy threads for links are only part of what tight writes wait for

The three changes that are called kept here [were later taken back](tuning-that-was-taken-back.md).

All times are [dilated](full-size.md), in milliseconds, on an EPYC beside compilers. Work there comes out about 1.8 times dearer than on a quiet Xeon, by the cost of client threads.

## The problem

Near writes took 10.7 at p99 on seed 3. Four owners in Amsterdam and Frankfurt had four fifths of the misses, and their threads for near links were 90 to 98% busy. So that thread looked like the limit. **It is now 10.5, and the target of 10 is still missed on this machine.**

The misses are those owners' [tight](urgent-packets.md) writes, which come from the next metro and have 6 to 7 of network. Over half of them miss, so the p99 is about their median. It follows their usual time, and no stall.

## The roofline

The 40 busiest of those threads write 22,600 packets a second, and take 40 µs for each one out and one in.

| Of that, µs | |
|---|---|
| The kernel: sending 7.5, receiving 2.5, `epoll` 1.5 | 11.5 |
| Decoding 3.5, and encoding 2 | 5.5 |
| TLS | 3.5 |
| The instrument's clocks and sleeps | 3.5 |
| Queues, wakers, the allocator, copies and the emulated link, with no function over 2.5 | 16 |

The first three are its floor, which is half. The rest is spread too thinly for any one cut to show, so the trials changed the number of packets, their order and their threads.

A tight write spends about 4 in software. By its traced stages, it passes link threads six times and drivers six times, for about 0.2 each. It also waits 0.4 for a shard thread, 0.7 for syncs, and 0.4 in its client thread.
**So link threads are under a third of it, and drivers as much.** Both fill their spare time with short rounds, which is why they look full at any load.

## What each change gains

A model has 29 sites: Amsterdam, Frankfurt, London and Boston. Two sales take 120,000 of its 430,000 requests/s each, and their homes' two nearest links are slow. Three variants run side by side in 2.5 minutes.
The measure is the p90 of `fra3`'s near writes, which lies among its tight ones. Other figures moved with where Amsterdam's objects went. Like runs differ by about 0.1.

The commits "Try slices of writes, ..." and "Try acting on a sync's end in mid-round, ..." have the switches and the generator.

| Each beside a run without it | Without → with | Packets | |
|---|---|---|---|
| **Urgent packets leave ahead of their batch,** if the links are lent | 10.56 → 10.30 | +2% | Kept |
| That, and **a rest lasts at least 32 µs for each packet** | 10.24 → 9.98 | +3% | Kept, for [the rough on-sale](where-the-time-goes.md#after-urgent-packets-quotes-for-copies-and-the-new-placement-dc15e7ef) |
| *The rest are on top of those two* | | | |
| A second thread for near links, with every other peer | 10.18 → 9.86 | Level | 8% more processor time, and those threads wake three times as often |
| **Rests of 0.6,** not 0.44 | 10.11 → 9.98 | -8% | Kept where the links are lent |
| 48 µs for each packet | 10.18 → 10.11 | -2% | Within the noise |
| Urgent packets are 0.3 apart, not 0.125 | 10.11 → 10.24 | -2% | Lost |
| The driver looks for a sync's end and for entries every eight inputs, and sends at once | 9.98 → 10.24 | +2% | Lost |
| That, and a write is tight from 5, not 6 | 10.62 | +3% | Lost. No control ran beside it, and work was 3% dearer |
| The first of those, and the thread writes three packets, urgent ones first, and then reads | 10.69 | -7% | Lost, with no control either. Alone it gave 11.01, beside 10.69 for a second thread |

A single TLS record now goes by `send` and not by `writev`. The kernel's layer for files was 2% of the thread. That was not timed.

## At full size

Smooth seed 3 over 1 s, one run each and not in turn. These are the trials' builds, in which every node took the longer rests, lent or not. Client threads do the same work in each, so their cost shows how dear the machine made all work.

| | p50 / p99 | Over 10, % | Beyond the path | Packets | CPU and client threads, µs |
|---|---|---|---|---|---|
| Before (b0f5fb7a) | 5.44 / 10.73 | 2.5 | 2.1 / 4.6 | 1.54 | 406, 125 |
| The first two rows above | 5.57 / 10.94 | 2.9 | 2.2 / 5.0 | 1.55 | 424, 132 |
| **And rests of 0.6** | 5.63 / 10.50 | 1.9 | 2.2 / 4.7 | 1.43 | 407, 127 |
| The first row, with rests of 0.8, urgent provisional replies, and tight from 5 | 5.78 / 10.46 | 1.9 | 2.4 / 4.9 | 1.35 | 407, 129 |

**The model's first gain does not show in the second row,** where work was 5% dearer. The third gains 0.2 at p99 and 7% of the packets, and costs 0.2 at the median. That is about as much as the machine varies.
Rests of 0.8 gain no more, and took overseas snapshot reads to a p90 of 21, past their target. A node that keeps its links has the time for short rests, so it keeps those too.

No other seed has confirmed this. Runs of seed 4 and of dearer work were spoilt by their host, and the rough on-sale was not run.

## Wrong guesses

- **That priority would give tight writes an idle thread.** At a hot owner a third of the writes are tight, and each also needs packets that are not marked: its relay's, and its reply.
- **That a driver should act on a sync at once.** A follower syncs every 0.6, where the disk takes 0.3, so I expected 0.4. But a round lasts its fixed cost divided by the thread's idle share. Each extra look makes every round longer, and a write waits for six.
- That long rests caused handovers, since load is measured by the batch. Those came before the load, on a starved host.

## What stands in the way

- **The cost of work.** No order of work gains much while drivers and link threads have a tenth of their time to spare. Cheaper work gains at all twelve waits.
- **A second thread for links** gains 0.3, but only a few metros need it. It would have to be lent by the first thread's own waits, and timed on separate machines, where wake-ups cost more.
- **Two syncs in flight,** and incarnations that are named once for each connection, were not built. Encoding and TLS of those 85 bytes are under 1 µs.
- **One run of the model in 22 collapsed,** with the earlier code. Hot objects moved in its warm-up, and calls then waited 1.5 s at their gateways while the owner had time to spare. That is not traced.
