# An hour at peak

**The run collapsed, and nothing here is mended yet.** It was one run of a plain build of `f5635e7d`:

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

## What we saw

1. In the 30th minute, handlers on all nodes began to be called slow, at 10 to 120 ms. A full build of the tests was running on the same disk. We do not know whether that or the store's growth began it.
2. Within a minute, nodes were handing shards to each other, though all were as full.
3. By minute 55, two nodes had counted 238 and 105 elections, 2,700 and 1,800 moves, and 21 and 15 copies of whole shards. Each node had 800 to 1,700 files.
4. One node had declared its disk hung, since a checkpoint had not finished in 120 s.
5. Once the load had ended, all shards came to serve again by themselves. Reading the objects back took three minutes.

A profile in minute 54 had 36% of the drivers' time in the store's `suspects_before`, and 44% in finding where objects are. `RequestTable::take_due` took 11% more. Each store's thread took most of a core, three quarters of it reading old runs.

## What we suspect

The remedies feed the overload, [as they did once before](sustained-load.md). Moves and copies add runs and cuts to the store, each read then visits more of them, and the store cannot merge as fast as they come.

To find out, run it on a quiet machine, with two cores a node and with five, and beside the release. Then count the runs that a read visits, and try it with no handover or move while every neighbour is full.
