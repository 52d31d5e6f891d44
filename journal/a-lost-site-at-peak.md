# A lost site at peak

**Problem.** With the busiest sale's site and one more machine killed at full size, near writes took 1.6 s at p99. The survivors shed 4,700 calls, and the generator gave up on 31,518. The target is nothing shed, no answer over 2 s, and under 10 ms again within 3 s.

Three things multiply. A failover's length sets the backlog. The backlog leaves at some pace. And most of it is snapshot reads, of which a chat's costs 200 µs on the one thread that owns it.

## What each change gains

The first three were [tried before](after-a-new-owner.md) and lost with their commits, so they are written anew. Each has a story that fails without it.

| In the simulator, by itself | Before | After |
|---|---|---|
| **A backlog leaves twice as quickly as it gathered.** The longest wait at a gateway with 40,000 calls a second | 458 ms | 250 |
| **Snapshot reads that a failover held up try the copies again.** The next owner's turns for 875 posts and 3,500 reads, with the next row | 1,513 | Under 1,050 |
| **A shard is busy for reads as soon as it is,** and not from its next renewal. Reads that the owner gets in a rush's first half second, of 2,500 | 770 | 301 |
| **[Promises stay short after a full network.](bugs/full-network-lengthens-failover.md)** The longest wait | 905 ms | 560 to 670 |
| **[A quick failover's backlog is not refused.](bugs/quick-failover-sheds-its-backlog.md)** Calls refused | 82 | 0 |

A read goes back as its turn in the window comes, and not when the leader is found. At that moment no copy has the new leader's first commit, so all would go on to the owner at once, with no pace.

## At full size

Dilated, seed 8312, 3 s, one run each on a quiet EPYC. The last three rows are one build with switches, which also has the first changes to placement, admission and starved nodes. Each had a node over its eight cores.

| | The lost leader's promise, ms | Near writes' p99 | The slowest answer | Shed | Unsent |
|---|---|---|---|---|---|
| Before | 900, by the waits | 1,602 | None came | 4,700 | 31,518 |
| With the first three changes | 322 | 502 | 1,276 | 0 | 0 |
| Without the two for reads | 279, and 900 on the other machine | 414 | 2,433 | 911 | 0 |
| Without the pace | 900 | No answer | None came | 7,224 | 49,029 |

**These runs do not tell the changes apart,** since the promise differed by chance and outweighs them all. That is how the fourth change was found. The two for reads may raise the p99 while they end the shedding.
[Where the time goes](where-the-time-goes.md) has the finished build.

## What stands in the way

- **The survivors are full.** They take the lost site's shards and its clients, so for a second their drivers are at 85 to 90%, and a quicker pace only changes who waits.
- **Successors are not chosen by load.** One took five of the lost shards.
- **The promise.** Half of the 400 ms target goes on it, since a lease must outlast a link of 200 ms.
