# Shard threads

## The problem

One thread ran a node's core and all its handlers, so a node with eight cores was full when one was. [Threads that came and went](cadence.md) had not cured that.

Now the node lends each shard that it leads to a runner (658417c5), and each runner has a thread. The driver keeps routing, following, packets and syncs,
so all shards still share each packet and each sync. [The simulator](simulated-shard-threads.md) steps the same code.

Figures are from `scripts/bench on-sale` on `one-metro.json`: five nodes with five cores each, on one 32-core virtual machine, with 50,000 objects and no LTO.
Each is one run of 4 s, as near writes' p50/p99 in ms. *Peak* is 8,333 requests/s a site. Only the figures of one table compare, and p50s that differ by under 0.3 ms are noise.
A † marks a sitting in which the host took cores away, so that its p99s mean little.

## What the threads gain by themselves

| Requests/s a site | No shard threads | Two | Requests/s for each core |
|---|---|---|---|
| 8,333 | 6.3/8.8 | 6.0/9.2, 5.9/8.7 | 4,920 to 4,540 |
| 25,000 | 13.9/26.3 | 7.6/13.7, 7.3/13.9 | 10,240 to 7,800 |

They buy time at high load, and cost processor time. At peak they gain next to nothing, since handlers are a small part of a round there.

## Who steps a runner

A wake-up costs about 55 µs on that machine, as much as a few calls. So the driver steps the runners itself if a round has few calls.

| Few is | Peak | For each core | 25,000 † |
|---|---|---|---|
| None | 5.9/8.6 | 4,200 | |
| 3 | 6.1/8.8 | 4,430 | 7.7/14.7 |
| 12 | 5.7/9.1 | 4,800 | 8.7/16.0 |

Six was chosen. It leaves the shard threads asleep at peak, and at 25,000 they have nearly all the work that they had with three.

## The cadence

| Longest rest, at peak | Writes | For each core | Packets a write |
|---|---|---|---|
| 640 µs, as before † | 7.4 | 4,790 | 2.2 |
| 640 µs, with a round that sends nothing after 300 † | 6.4 | 4,300 | 3.2 |
| **400 µs** | 6.1/8.8 | 4,430 | 3.1 |
| 300 µs | 5.6/8.3 | 4,450 | 3.6 |

Nodes with shard threads rest for 400 µs. At 300 a node with four peers could send 13,000 packets a second, and some networks carry 10,000.
Nodes without them keep 640, since their driver's time is also their clients' or their handlers'.

**A fixed gap lost** (219569b3, removed in b18ce9c4). It sent once in 450 µs after a burst of four batches, with a round halfway, and had no test of whether the node is busy.
At peak it gave 6.0/9.2, and 5.6/7.9 with no gap at all, for 4.7 packets a write. But five stories failed, and two of them showed why: four batches are too small a burst,
so a quiet node's request waited too. The old test lets 40 packets through. I had expected the threads to make that rule needless, and they did not.
The open batch stays as well. It serves clients that wait for each answer, and was not timed again.

## The order within a round

At 25,000 a round takes about 0.55 ms, and a write waits for eight or so. A follower took three: one to take the entry, one in which the sync ran, and one to report it.
Reads need no sync, so the writes' p50 less the reads' shows each gain with less noise.

| At peak | Writes' p50 less reads', ms | Syncs a write |
|---|---|---|
| Before, with five cadences | 1.4 to 1.9 | 0.4 to 0.65 |
| **Look for the sync's end again just before the flush** | 1.3, 1.4 | 0.55, 0.73 |
| That, and start the sync once peers' messages are in | 1.3, 1.2 | 0.8 |
| **That, and give the answers then too** | 0.9 to 1.2, in eight runs | 0.5 to 0.8 |

I cannot say why early answers help writes more than reads, and the last two rows may differ only by chance.

## What gained nothing

| Tried, at 25,000 † | Writes | Unchanged, in that sitting |
|---|---|---|
| Wake the shard threads again after the flush | 7.8/16.4 | 8.0/19.9 |
| A scheduler slice of 0.1 ms for the driver and the ring's worker | 8.2/19.3 | 8.2/17.5 |
| That, and the store's thread in the idle class | 8.0/17.3 | 8.2/17.5 |
| A core each for the driver and the client threads | 8.9/42.5 | 8.2/17.5 |

I had guessed that the syncs' p99 of 3 ms was a wait for a core. But the driver waits for one under 1% of the time, and the ring's worker about 0.1 ms a sync.
I also took the driver's 90% at peak for system calls. Three quarters of it is our own code, with no function over 1%: a round runs much code once, from cold caches.
So a busy driver is not a full one, and the alert now asks for long rounds too.

## Beside the release, and what is missed

The build with all of the above, in turn with 7224fecd. The host spoilt two of the three pairs, so each figure here is **one run**, from the third. The first row has 100,000 objects.

| At peak | 7224fecd | Now | Ratios | Requests/s for each core |
|---|---|---|---|---|
| Five cores | 5.8/9.9 | 5.6/8.7 | 0.97 and 0.88, where 0.75 and 0.8 were the targets | 3,850 to 4,520 |
| Two cores | 7.2/10.9 | 6.1/8.7 | 0.84 and 0.80 | 6,980 to 6,390 |

With five cores owner reads' p99 went from 10.5 to 7.4 ms, and packets from 5.1 a write to 3.4. The release's links' thread had started there, which buys its p50 with processor time.
The spoilt pairs had 9 and 19% more for each core with five cores, and 7 and 14% less with two. The only pair under `roost dev` was spoilt too: 13.8 ms at p50 for the release, and 26.5 now, with the generator 35 ms late.

| Cores a node | Highest rate tried with a p99 under 10 ms | The next | What was full then |
|---|---|---|---|
| 1 | 4,000: 6.8/9.9 | 8,333: 8.3/13.2 | The only thread |
| 2 | 8,333: 6.1/8.7 | 16,667: 8.7/28.5 | The client thread, at 94% |
| 4 | 16,667: 6.5/9.5 | 25,000: 8.1/44.4 | The busier client thread, at 94% |

So the load doubles with the cores, at about 4,200 requests/s for each. Five nodes of eight cores do not fit on that machine. If the line holds they take about 33,000, and **50,000 is missed**.
With five cores, 50,000 takes seconds over HTTP/2, where a client thread is full and the generator 370 ms late. Over WebSockets it gives 8.8/50, and 35,000 gives 7.2/12.1.

The driver is no longer the first to fill. At 40,000, before followers' entries moved to shard threads, a node's threads took these shares of a core:

| Threads | In all | The largest parts |
|---|---|---|
| Client | 174% | Snapshot reads 38. Nearly all the rest is HTTP/2 |
| Shard | 120% | Handlers 40, ending turns 25, starting them 18 |
| Driver | 93% | Applying 15, routing 15, encoding and writing 14, reading and decoding 11, the flush 9 |

So client threads went from two fifths of the cores to half, which was not timed by itself. Next to try: a cheaper HTTP/2 call, and on eight cores a thread that encodes and writes packets.
