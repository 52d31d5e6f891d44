# An object is introduced to its neighbourhood

On 240 sites near writes had a p99 of 9.4 to 10.1 ms, and we had put that down to the best path, which is 7 to 8 ms there. But
the time *beyond* the path had a p99 of 3.8 ms on nodes that were 96% idle. The simulator gave 1.1 ms for the same world.

## Finding it

With no slow link it was still 4.0 ms, so it was not the links. A recorded history of that run, split by whether the site had
asked for the object before and whether it holds a replica, left no doubt:

| Near writes to a sale's objects | Count | Beyond the path: p50 | p90 | Over 10 ms |
|---|---|---|---|---|
| A site with a replica, first request | 1,605 | 1.1 ms | 1.5 | 0 |
| Any other site, later requests | 4,718 | 1.1 | 1.5 | 4 |
| **Any other site, first request** | 1,031 | 2.2 | 6.2 | **234** |

Those first ask their neighbours where the object is, and the furthest neighbour is up to 5 ms away. Ten sites hide this, since
every site of a metro of five has a replica. The simulator's on-sale hid it too, since all its ids name their site. We had
counted these lookups' packets before and found them cheap, and had never looked at their time.

## Options

| | Extra time for a first request | Cost | |
|---|---|---|---|
| Send the request itself to the neighbours, and let whoever knows pass it on | About 1 ms | Several copies of a write, each with its arguments, in the code that decides `not_applied`. Reads would count twice as demand | On paper only |
| Send it to every near shard | None | About 16 packets for each cold request, far ones too: an estimated 7 more for each write | On paper only |
| Each shard hands round a filter of its ids | None | A scan by each new leader, and memory for every object in every near site | On paper only |
| The owner tells the near sites when another site first uses the object | None, but for that first use | A few packets each time that a shared object wakes | Built, `6ec8a56` |
| The same, and when the object arrives | None, until a cache forgets it | The same for each birth or move, shared or not | Built, `20390de` |

An introduction is the hint that gateways already got after a move, so it adds no message and nothing that safety rests on.
Only the lane's node in each site is told. Its siblings ask it, so a neighbour now answers from its cache as well as its replicas.

## Results

`SITES=240 scripts/bench on-sale --rate 10000`, p99 of near writes in ms. Each column is one seed, on a machine whose speed drifted
by a quarter during the day. The first had the longest tail before, 13.6 ms at p99.9, and 10.0 with both.

| | | | | | | | |
|---|---|---|---|---|---|---|---|
| Before | 9.5 | 9.7 | 9.9 | 10.4 | | | |
| **On first use from another site** | 10.0 | 8.7 | 9.5 | 9.8 | 10.4 | 10.4 | 11.5 |
| And on arrival | 9.2 | 8.9 | 9.5 | 10.1 | 10.7 | 10.7 | 11.0 |

With both, a recorded run showed first requests as quick as later ones: 1.4 ms beyond the path at p90, and 2 of 982 over 10 ms.

We expected arrival to matter most, but it lost five pairs of seven. It also costs every birth, and flatters a benchmark that makes its
objects just before it uses them. So it was removed (`d3e4c7b`). The choice is close: three fresh seeds then gave 11.0 to 12.4 ms, against 8.7
to 9.9 half an hour earlier with it. Their best paths were 2 ms longer and the machine was slower, and it was the machine. In a later slow
spell, on the same three seeds, `78c353c` with arrival took 14.6 · 11.2 · 14.0 ms, and `50a8cb4` without it 14.1 · 12.3 · 9.4.

On a contended Zen 3 host, alternating, the p99 was 1,938 · 27 · 27 · 18 ms before and 97 · 5,382 · 15 · 15 with both, which shows little.
Thirty sites did not change: their tail is the shared disk.

[Lists of neighbours](neighbours.md) have since replaced both introductions and asking.
