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
