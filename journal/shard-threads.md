# Shard threads

One thread ran a node's core and all its handlers, so a node with eight cores was full when one was. Now each shard that a node leads runs whole
on a shard thread. [The simulator](simulated-shard-threads.md) steps the same code.

Figures are from `scripts/bench on-sale` on `one-metro.json`, with five nodes of five cores on one quiet 32-core machine, and 50,000 objects.
Each is one run of 4 s, as near writes' p50/p99 in ms. Only those of one table compare.

## What the threads gain by themselves

| Requests/s a site | No shard threads | Two |
|---|---|---|
| 8,333 | 6.3/8.8 | 6.0/9.2, 5.9/8.7 |
| 25,000 | 13.9/26.3 | 7.6/13.7, 7.3/13.9 |

A wake-up costs about 55 µs of processor time on that machine, as much as a few calls. So the driver runs a round's calls itself if there are three or fewer.
At 8,333 a limit of twelve left the shard threads idle, and gave 6.3/9.3 with 4,750 requests/s for each core against 4,510.
