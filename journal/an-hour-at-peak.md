# An hour at peak

**Problem.** One metro at peak collapsed when it lost some of its processor time, and stayed collapsed when that came back.
**Decision.** Busy nodes ration their moves, and a slow checkpoint is no fault. With both, the hour [held](#the-hour-on-cores-of-its-own).

## The first run

It was one run of a plain build of `f5635e7d`:

```sh
BACKUP=1 TOPOLOGY=topologies/one-metro.json CORES_PER_NODE=2 \
    scripts/bench on-sale --rough --rate 41667 --objects 100000 --threads 3 --seconds 3600
```

The nodes' cores were their own, but compilers and tests kept the machine's other cores and its one disk busy. The backup's store was in memory. [The last such run](sustained-load.md) had eight cores a node, so the two do not compare.

| Minute | A node's memory, MiB | Its disk, MiB | |
|---|---|---|---|
| 2 | 210 to 280 | 420 to 470 | Each node uses about 1.5 cores |
| 16 | 420 to 540 | 1,450 to 1,520 | Keys have begun to expire |
| 28 | 520 to 640 | 2,080 to 2,160 | No leader has changed, and the backup has been 4 s behind at most |
| 33 | 1,320 to 1,720 | 3,400 to 4,900 | |
| 54 | 1,360 to 2,650 | 2,470 to 5,000 | Four shards of twenty serve |

The load makes about 500 objects a second and its queues only grow, so the disk cannot be flat. Memory could have been.

### What we saw

1. In the 30th minute, handlers on all nodes began to be called slow, at 10 to 120 ms. A full build of the tests was running on the same disk. We do not know whether that or the store's growth began it.
2. Within a minute, nodes were handing shards to each other, though all were as full.
3. By minute 55, two nodes had counted 238 and 105 elections, 2,700 and 1,800 moves, and 21 and 15 copies of whole shards. Each node had 800 to 1,700 files.
4. One node had declared its disk hung, since a checkpoint had not finished in 120 s.
5. Once the load had ended, all shards came to serve again by themselves. Reading the objects back took three minutes.

A profile in minute 54 had 36% of the drivers' time in the store's `suspects_before`, and 44% in finding where objects are. `RequestTable::take_due` took 11% more. Each store's thread took most of a core, three quarters of it reading old runs.

We suspected that the remedies fed the overload, [as they did once before](sustained-load.md).

## The release collapses too

The model tester of endurance saw 0.3.0 collapse in minute 37. It then brought that on at will: after half an hour, one spinning process shares each core for 90 s. Four minutes later a third of the load was served, and moves had risen a hundredfold.
In a run of ours, 0.3.0 collapsed in its sixth minute, when compilers shared its cores, and had not recovered ten minutes later.

We found two loops.

1. **Overload moves objects, and moves are load.** No overload is even, so some neighbour always looks half as full, and a full node then sends it its busiest objects. Those are also its largest.
   The cost counted neither an object's size, nor that all five nodes store every copy. So a move relieved nobody for as long as it lasted, and left runs and cuts in every store. This is from reading, and from the counts below.
2. **Slow checkpoints silenced nodes.** The copies put the checkpoints behind, and a node that held up writes for 10 s stood aside: 15 times in that run. It then had to catch up, which is more to checkpoint.
   [That fix](bugs/scattered-deletes-stop-the-cluster.md) has its own entry, with those for a checkpoint's reads and for overtaken merges.

## The ration

While any node nearby is busy, a move within the metro that neither follows demand nor obeys an order must be paid for. Each moment that its pages take costs its node 200 with no such move, which is 10 MB a minute at most.
A move that would owe over a minute is given up, and that object is not tried again soon. A node that is full of such objects still hands over whole shards, which copies nothing.

| Considered, and not tried | Why not |
|---|---|
| A full node gives nothing to a busy one | A node counts as busy at a fraction of what it can serve. And one that has just lost its shards looks calm, so it would draw everything |
| Weighing a move by its object's size beforehand | An owner does not know the size without reading the object |
| A cooldown for each object | There are hundreds of large objects, so each could move seldom and the stores be swamped all the same |

Our first story filled one node at a time, and passed without the ration, at 5 moves. With four nodes of five full by turns, it makes 23 moves without and 7 with.
The simulator shows the moves, but no collapse.

## The hour

One run of a release build with 8 code units, with the ration and the fixes to checkpoints. It was the rough on-sale at 41,665 requests/s, with the backup on, two cores for each node and two threads for the generator. The spinning began after minute 31.
The earlier run of 0.3.0 had one thread for its generator, and no priority over the compilers. So the two show a difference in kind, and are no fair race.

| Counts are for 15 s | Served a second | 429s | 503s | Moves | Most runs in a store |
|---|---|---|---|---|---|
| 0.3.0, the four minutes after its spinning | 8,000 to 26,000 | 150,000 to 320,000 | up to 65,000 | 78 to 1,841 | 24 |
| The first 31 minutes, mean | 40,800 | 106,000 | 0 | 30 | 10 |
| While spinning | 14,800 to 24,300 | 650,000 | 0 | 0 to 17 | 9 |
| The first 15 s after | 33,500 | 577,000 | 0 | 10 | 5 |
| The next 45 s | 41,400 to 44,600 | 340,000 to 650,000 | 0 | 7 to 17 | 8 |
| The 15 s after that | 41,900 | 43,000 | 0 | 17 | 5 |
| From a minute after it to the end, mean | 40,600 | 93,000 | 0 | 24 | 12 |

The rate was back within 30 s, and the retries of refused calls had passed after a minute. No node stood aside, and there were two failovers. Its 151,594,228 requests were checked, and no answer was wrong.

**It was no hour of full service.** Compilers took up to 38% of the nodes' cores, though at a lower priority, and the hypervisor up to 54% for minutes on end. Only 35 samples of 240 had no 429.
Clients gave up on 0.5% of the requests, and the generator fell too far behind to send 1.2%. Whenever the machine was quiet, as in minutes 25 and 47, nothing was refused and writes took 7 to 9 ms on average.
Those spells were more trials than we had planned, and service returned after each.

## The hour on cores of its own

One run of a release build of `17ecdf94`, with 16 code units, under the same load and with the backup's store on the nodes' disk. The nodes and the generator had twelve cores to themselves. Compilers and tests kept the other twenty full. The spinning took the 90 s after minute 30.

| Counts are for 30 s | Served a second | 429s | 503s | Moves |
|---|---|---|---|---|
| While spinning | 18,900 to 35,500 | 400,000 to 750,000 | 0 | 9 to 13 |
| The first 30 s after | 44,900 | 80,000 | 0 | 17 |
| The next 30 s | 40,900 | 49,000 | 0 | 13 |
| The other 115 samples | 40,500 or more | None in 96, and 6,400 at most | 0 | Mostly under 60 |

Those 115 samples had 30,000 429s in all, or one for 4,700 requests. The rate leaves out the shop's own refusals, such as of a seat that is taken.
Over the whole hour clients gave up on 43,059 requests, and the generator, which had one thread, fell too far behind to send 0.7%. There were 30 elections. Its 151,597,463 requests were checked, and no answer was wrong.
Near writes had a p50 of 7.9 ms and a p90 of 25 ms, with the nodes at three quarters of their two cores.

## Leads that we left

- **`suspects_before` and `take_due`.** In a profile taken during the spinning, `take_due` had 0.06% of the samples, and no function of the store had over about 2%. We take their share in the first run for a result of the collapse.
- **A recovery waits for one member's checkpoint.** By reading, that is so: it needs every member, and one that takes a copy pauses while a full checkpoint waits behind another. That bounds its memory. The harm was a checkpoint that never ended.

## What is left

- We did not run the fixes apart, so we do not know what each gains by itself.
- Shards changed hands about 200 times in the hour, nearly all in overload.
- Quiet minutes had up to 99 moves in 15 s, where the tester saw about 8 on a cluster that had never been overloaded. We did not find out which objects those are. The ration bounds their cost.
- The hour has yet to be run with the machine's disk and memory to itself.
