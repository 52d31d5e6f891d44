# Hot objects get a shard each

## The problem

A shard runs on one thread at a time, and an object's shard in a site was a hash of its id. A sale's three objects take 51,000 turns a second on one node with four shards, so two of them share a shard in five sales of eight.
That thread then ran at 72 to 95%. At the top of that range it fell behind, its gateways held and shed calls, and near writes' p99 at full size was 98, 111 and 1,278 ms in three dilated runs. This was the cliff behind "no slack".

More nodes did not help either: the same hash picks the node.

## The options

| Option | |
|---|---|
| More shards for each node | Not built. It only makes a collision rarer, and each shard costs heartbeats |
| Run one shard's objects on several threads | Not built. They share an open entry, the gates and the keys' rows |
| Hand shards to neighbours, as a full node does | It was there. It cannot part two objects of one shard, and the taker's thread is as full |
| **Move a hot object to another shard of its site** | Built, on the move that exists |

An object's *heat* is the share of a thread that its calls take: 8 µs each, and its handler's time. It is measured by time and not by rate, so that a dear TypeScript handler counts. From a tenth of a thread, for 0.1 s, the object goes to another node of the site, or else to another shard of its node.
It goes only if the taker will have at most 80% of the heat that the giver has now. So each move evens the site out, and they come to an end. A site's nodes tell each other of their hot objects 20 times a second, from wire version 8 on.

**It must not feed an overload,** as [moves once did](an-hour-at-peak.md). They are charged to the same ration, of 10 MB a minute. But they may begin on credit, since a hot object only grows while it waits. One that proves too large is given up, and not tried again.

## A full thread is not a full node

A node that told its gateways that it was behind, for 0.6 s, handed a shard to a neighbour. In one run that sent a sale's shard away from its buyers while three threads were idle, and its writes then took 37 ms at p50.
A node's load is now that of its driver or of its *mean* shard thread, and it hands over only if that is 70% or more.

## What it gained

At full size, dilated, seed 1, one run each. The second column also has [shards' work off the driver](work-off-the-driver.md), which by itself left the p99 at 111 ms.

| | Before | After |
|---|---|---|
| The busiest shard's share of a thread | 84 to 95% | 60% |
| The two busiest owners' near writes, p99 | 27 and 17 ms in the best run, and one over a second in each of the others | 13.5 and 13.6 ms |
| Near writes' p99 | 14.5, 98, 111 and 1,278 ms | 11.6 ms |

In the simulator three hot objects of one shard are in three shards, or on three nodes, within 0.5 s, by two moves. No call fails. The gain from more nodes in a site has not been measured on real processes.

A later run in which the machine made all work about 1.45 times dearer gave 19 ms, with its busiest shards at 80%, and none fell behind.

## Other sites

We priced every site as the owner of each sale, from `world-240.json`. A sale's buyers are all the sites within 7 ms of its home, so the home is the best site for the slowest of them in the two sales with most misses.

| Sale | The slowest near path from its home | From the next four sites by cost |
|---|---|---|
| lon6 | 6.9 ms | 7.1 to 7.8 |
| tyo7 | 6.7 ms | 7.6 to 7.7 |

So spreading a sale over sites costs its slowest buyers 0.2 to 1 ms, and pays only where the owner's driver is full. Then the node hands over a shard, which is now one hot object, and copies nothing. We built nothing more for it.

## Wrong guesses

- That the reports of load could carry the heat. The simulator sends those only when it charges for processor time, so a story saw objects go to and fro.
- That a node should trust its own record of a move over its sibling's report. The record then ran out 60 ms before the next report, and a second object followed the first. Now the newer of the two stands.

## What stands in the way

- An object that is large before it turns hot stays where it is: over about 100,000 rows, by the ration.
- One object is one thread. The hottest queue takes 60% of one at peak.
- The cost of a site weighs the mean more than the slowest callers. It ranks tyo1 level with tyo7, though that is 1 ms worse for them. A tie moves nothing. In a model of all 240 homes, a cost that rises more steeply near 8 ms spared no more calls, so we left it.
