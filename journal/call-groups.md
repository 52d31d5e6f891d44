# One turn for a group of calls

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

**Problem.** One queue should take 150,000 keyed joins a second under 10 ms. It [held that at 70,000](fresh-rows.md), and its shard thread was full at 100,000.
**It now holds about 10 ms near 100,000 and is full a little under 150,000, so the target is still missed.**

## The roofline

At 150,000 a second each thread has 6.7 µs for a join, and should need about 5 to keep its queue short.

| Thread | What a join must cost | What it cost |
|---|---|---|
| The shard's | [Under 2 µs](hot-object.md#where-a-joins-time-goes) | 12 µs, in a flat profile. Handlers' JSON was 4% of it |
| The owner's driver | Decoding about 110 bytes, and encrypting four copies of about 100 and a reply. We put that at 0.5 µs | 2 to 3 µs, by adding up a profile. The rest is paid by the round, and rounds get fewer with load |
| A follower's driver | Checking and logging about 100 bytes, and two filter bits: 0.2 µs | About 1 µs in the same way, beside its work as a gateway |

So only the shard's thread is in the way.

## Options

| Option | |
|---|---|
| Make each step cheaper | It gains every call, but all the cuts that we could list came to under 30%. The best were built |
| **Run many calls on a guess, and check the guess afterwards** | Built |
| Give a group's calls one draft | A call that is refused after it has run must be undone alone. Not built |
| Run handlers on a second thread, beside the rest | They are now 36%, so it could reach the target. But each group would have to run on the last one's unaccepted rows, and every row would cross between cores twice. Not built |

Groups had been put off twice, since later handlers run before the owner has accepted earlier results, and a full disk, a due timer, a move or a repeated key can each overturn those.
One rule covers the first three. **A later result is kept only if the object has the version that the call saw, and its next step would be a call.** A turn that is dropped has touched nothing, so the rest go back to the front of the queue.
A repeated key ends the group as it is formed. Anything unusual, such as a delete or a postponed call, runs again in a turn of its own.

- A group has one method, since the watchdog judges methods. Each call is still named if it crashes, and checked against blocks.
- It forms only when no other object on the thread waits. Otherwise a neighbour would get one call for each 32 of the hot object's. So two saturated objects on one thread gain nothing from groups.
- No call joins after 150 µs. The size doubles while all are kept, and falls to what was kept.
- **The cost:** a call that hangs also holds up to 31 before it, which then time out unapplied.

`call_groups.rs` has the stories. With `Bug::UncheckedLaterCall` numbers are skipped, and with `Bug::RepeatWithinGroup` a write is applied twice.

## What each change gains

Instructions for each call from `crates/roost-sim/examples/call_costs.rs`, at each commit in turn, in builds that inline only within a crate. "All" is five nodes and the simulator itself.
Joins come 100 to the millisecond, and a cart's writes one at a time, so carts are never grouped.

| Change | A join on the shard's thread | All | Allocations in all | A cart's write on the shard's thread | All |
|---|---|---|---|---|---|
| Before | 40,200 | 124,100 | 54 | 64,400 | 319,000 |
| Groups, whose keys are prefetched together | 34,100 | 117,200 | 49 | 64,900 | 318,300 |
| A turn's few short rows share one buffer | 32,600 | 115,800 | 45 | 64,500 | 318,000 |
| A group's rows are staged together, and a key is prepared only if it reaches a tree | 31,300 | 114,200 | 46 | 64,400 | 318,500 |
| Requests and replies are boxed once, where each queue copied about 300 bytes | 29,600 | 110,500 | 49 | 63,100 | 310,000 |
| Each thread that runs turns has a lock of its own, and `join` writes in place | 29,700 | 110,700 | 49 | 63,200 | 309,800 |
| Calls that come to an object in a row find it once | 28,800 | 109,600 | 49 | 63,300 | 309,400 |
| An entry's rows are sorted by their first 24 bytes as numbers. **Removed** | 29,000 | 109,800 | 49 | 63,300 | 309,600 |

Counts cannot show a wait. The shared lock was where shard threads most often yielded their cores, but its removal was not timed alone. Nor was keeping up to 16,384 staged rows unsorted, where it had been 4,096:
one slow commit used to make staging a third dearer just when calls queued. The last row is the commit "Sort an entry's rows by their leading words". It might pay in larger entries, which we did not time.

## On a quiet machine

32 cores, release builds with no profile guidance, in turn. The last two rows above came later and are not in it.

`TOPOLOGY=topologies/one-metro.json CORES_PER_NODE=5 scripts/bench hot-object --fresh-keys --protocol websocket --seconds 6 --warmup 2 --seed 5`

| Joins a second | | p50/p99 in ms | Neighbours' p99 | The shard's thread, % busy |
|---|---|---|---|---|
| 70,000 | Before | 5.9/8.5 · 5.8/10.3 · 5.7/8.9 | 6.9 · 6.9 · 6.9 | 87 · 87 · 81 |
| | **After** | 5.3/7.6 · 5.4/7.5 · 5.3/7.3 | 6.1 · 6.2 · 6.1 | 55 · 61 · 60 |
| 100,000 | Before | 137/1,716 · 45/134 · 85/1,486 | 6.9 · 7.6 · 8.1 | 99 · 98 · 98 |
| | **After** | 5.9/8.9 · 6.6/41 · 6.0/10.7 | 7.0 · 7.7 · 7.1 | 80 · 89 · 82 |
| 150,000 | After | 166/4,346 · 56/151 · 154/3,109 | 11.4 · 9.4 · 10.4 | 94 · 99 · 97 |

Every answer was right. A join takes 8.3 µs where it took 12.1. All runs had one seed, whose longest path is 4.1 ms, and those up to 100,000 ended before their first checkpoint, so longer runs will be somewhat worse.

On a machine that compilers kept full, 20,000 joins a second ran for 170 s. A move began at 1.2 million buyers and took 75 s, and the new owner was killed at 3.1 million. Every join was answered, and every position was right.
Its latencies mean nothing. [Thirteen million](call-path.md#thirteen-million-in-the-queue) were not tried again.

## What is left

| Part of the shard's thread | Share |
|---|---|
| Handlers, of which their reads are 10 and JSON 6 | 36% |
| Ending turns, of which staging is 8 and freeing requests 2 | 22% |
| Beginning them, of which the search for keys is 7 | 15% |
| Sealing and applying entries | 13% |
| Queueing calls and releasing replies | 10% |

## Why release 0.1.0 served more registers for each core

The load [beside etcd](profile-guided-builds.md#beside-other-systems) has 64 clients that each wait for their answer, over 100,000 objects, so no group forms. Three runs in turn on eight cores of a busy machine, which slowed Roost's third round by half:

| | Requests/s for each core | The gateway's packets for 100 requests | Its syncs |
|---|---|---|---|
| etcd 3.4.16 | 1,830 · 2,120 · 2,170 | | |
| 0.1.0's code, at 6b6628e | 15,490 · 17,570 · 8,430 | About 7 | 1.4 |
| Before | 8,800 · 6,580 · 4,190 | About 15 | 2.9 |
| After | 8,340 · 9,160 · 3,950 | About 16 | 3.3 |

The counts are of the first two rounds. **Nothing here gained that load anything that shows.** Both versions send about as many packets a second, but 0.1.0's batches carry over twice the requests.
It answered a read at once from its lease, so a client went on until it met a write, and four requests shared each wait. Now a read waits for a [roll call](roll-calls.md), which a hidden pause made necessary.

That may not be all. With writes only, two pairs of runs still gave 0.1.0 nearly twice the figure, and two more gave 0.7 and 1.3 times, so that test needs a quiet machine.
The gateway alone took 51 µs a request against 29, and ten times etcd allows about 50 for all five nodes.

## Wrong guesses

- I took the first profile with groups for a failure, since a join cost what it had before. The machine had slowed as much meanwhile, which the unchanged JSON's share showed.
- I expected groups and the small cuts to halve a join. They cut a third.
- Forcing `join` inline made it dearer, at 2.7% of the thread. It copied its buffer straight after writing it in pieces, which stalls the processor.
- The story of a stale remembered read stopped catching its planted bug, since its three holds now shared a turn and never asked the store. It now also runs with other requests between them.
