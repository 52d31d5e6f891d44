# Runs of calls, and cheaper turns

**Problem.** One object should take 300,000 keyed writes a second with a p99 under 10 ms. At full size the busiest shard threads were also 89 to 95% busy, and one such run fell to a p99 of 98 ms.
**The target is missed by far.** One queue is now full at 160,000 to 174,000 joins a second, where it was 114,000 to 123,000. It holds 10 ms at 70,000, and not at 100,000.

## The roofline

A join must parse 25 bytes, probe two tables and add a log record, which a C probe does in 0.4 µs. 300,000 a second leaves 3.3 µs, and a short queue needs about 2.3.
It took 7 to 12 µs of its shard's thread on a Xeon, by how busy the host was, and 8.5 on an EPYC. The profile was flat: no function but `memmove` had over 4%.

An earlier prototype had reached 3 µs. But it packed its runs on a client thread. So its shard thread never queued a request, took a fingerprint or held a reply for each call, and it had no undo.
**That figure is therefore no estimate for runs that are formed at the owner.**

## Options

| Option | |
|---|---|
| Make each step of a lone turn cheaper | Built first, since every call gains |
| Keep turns apart, and defer only the header and the view | Estimated at 15% more. Simplest, but no better than a run |
| **Run calls on a guess, each with its own handler and changes, and check the guess** | Built. It follows [the earlier groups](call-groups.md) |
| One draft for a whole run, with undo | Not built. The owner can refuse a call after it has run, so it needs each call's changes anyway |
| Keys in blocks, with an index in memory | Not built. Keys' rows are about 13% of a join, and blocks might save half. They need a new format, and an index that failovers and moves rebuild |
| Cells that stay decoded | Not built. It saves 2%, and needs values to be `'static` |
| Handlers on a second thread, while the first ends the last run | Not built. It is the only option that we estimate could reach the target, but each run would rest on one that is not yet accepted |

Nothing that is stored or sent has changed. So failovers, moves, exports and backups see the same rows as before.

## Why a run is its calls one by one

**A later call's result is kept only if the object has the version that it saw, and would have run it next.** Otherwise it and the rest go back to the front of the queue. Each kept call passes the same code as a lone one.

| Hazard | Rule |
|---|---|
| A repeat, or a reuse of a key | It ends the run as that is formed |
| A refusal, a panic or a limit | Each handler has its own draft, so nothing needs undoing |
| A full disk, a check of the time, a move | The version differs or the object has left, so later results are dropped |
| A timer for now, or a delete | No later handler runs |
| Shares between objects | A run forms only while no other object of its runner waits. Background work gets as many offers for each call as before |
| Shares between callers | Each call is charged its own time. None begins after 150 µs |
| Crashes and blocks | Each handler is named and checked by itself |
| A call that hangs | The watchdog cuts it out. Earlier calls are answered, and later ones pass it if it is a read |

What can still be seen: a dropped call's log lines and processor time, and that a run's calls see one time. **Two saturated objects in one shard get no runs.**

`stories/runs.rs` makes 400 calls of a generated app for each of 12 seeds, one by one and 50 at once, and compares every answer and version, also after a failover. Other stories add short disks, slow turns, moves and crashes.
Five new planted bugs are caught. No test has effects or watches in its comparison, and the generated app is in Rust only.

## What each change gains

µs of the shard's thread for a join, when saturated by a generator that checks only statuses. Builds ran in turn.

| Change | Where | Before | After |
|---|---|---|---|
| Cheaper turns | Seven quiet cores of a Xeon whose others compiled | 10.6 · 10.7 · 11.4 | 9.4 · 8.7 · 8.6 |
| The same | Shared cores, while the host was quicker | 9.2 · 7.0 · 6.9 | 6.7 · 6.0 · 5.6 |
| Runs, by themselves | A quiet EPYC | 8.8 · 8.1 · 8.1 | 6.1 · 6.7 · 7.0 |
| Runs, with a pool of threads that then moved a busy shard about | Those seven cores, with a larger queue and a checkpoint in the later build | 9.4 · 8.7 · 8.6 | 8.9 · 8.9 · 8.3 |
| Both, with that hour's other changes | A quiet EPYC | 8.7 · 8.2 · 8.6 | 6.3 · 6.1 · 5.6 |

Cheaper turns are these, which were not timed apart: a turn shares its request with its handler, a few short rows share one buffer, and each thread has its own lock for the watchdog.
A hot object also keeps its view of committed rows between entries, and its remembered reads take no lock.

On the EPYC, in 16 units and with no sandbox, b4e8cbe7 against b1fb9365. The later build also has the other changes to drivers and threads. Every answer was right. Joins' p50/p99 in ms:

`TOPOLOGY=topologies/one-metro.json CORES_PER_NODE=5 scripts/bench hot-object --fresh-keys --protocol websocket --seconds 10 --warmup 2 --seed 5 --threads 7 --rate RATE`

| Joins a second | Before | After |
|---|---|---|
| 70,000 | 6.9/68 · 7.8/68 · 6.5/82 | **4.9/7.4 · 4.9/7.0 · 4.8/6.8** |
| 100,000 | 163/4,309 · 180/8,159 · 170/6,746 | 5.8/22 · 5.6/73 · 6.0/1,391 |
| 130,000 | It fell behind, and 8 to 17% were never sent | 76/3,781 · 68/2,671 · 81/5,353 |

All had one seed, and checkpoints were not counted. **TypeScript was not timed.** Its calls form runs, but each still enters the sandbox by itself.

## What stands in the way

Shares of a join on a busy Xeon, with runs:

| Part | Share |
|---|---|
| The handler, of which reading rows is 9 and JSON 7 | 31% |
| Ending the call, of which staging its two rows and its key is 9 | 24% |
| Applying and sealing entries | 12% |
| Beginning calls, with the search for their keys | 11% |
| Releasing replies | 6% |
| The watchdog, its clocks and the run's rows | 6% |
| Queueing calls | 5% |

The handler alone takes about 2 µs, so one thread cannot reach 2.3. `memmove` is 11% of all, much of it requests and replies of about 300 bytes that move by value.
The driver comes next: it took 4.7 to 5.5 µs a join when all entered at the owner, and was 82 to 88% busy. With five gateways the queue falls behind by 130,000, sooner than with one. We did not find why.

## A second pass

**It gained about a tenth, and the target is still missed by more than half.** `scripts/full-size --hot-object --topology topologies/one-metro.json` now runs this load dilated, with eight cores a node and five gateways.
There 100,000 joins a second had a p99 of 6.2 ms over six seconds, with a checkpoint on every node, before any change. So nothing stalls: the limit is the one thread's time.

| Change | Share of that thread before | After |
|---|---|---|
| A call is boxed as it reaches the shard, and so are the gate's large outputs | `memmove`: 10.2 to 11.0% | 7.8% |
| Calls that come together for one object are queued under one search for it | Queueing: 5.8% | 2.9%, with the boxes' part |
| A read of a field that the run has not written takes no lock | `OwnerTurn::get` itself: 1.9 to 2.2% | 1.3% |
| A turn's buffer of rows has a size of which the allocator keeps more | Setting rows: 2.8% | 2.1% |

The shares are of one profile each, and the changes were not timed apart. Every run was beside compilers, and the earlier build is of a main that is half an hour older.

| In turn | Before | After |
|---|---|---|
| The thread's µs a join, undilated and saturated, for each µs of the driver's | 1.64 · 1.65 · 1.75 · 1.69 | 1.51 · 1.30 · 1.48 · 1.49 |
| 130,000 a second, dilated, p50 / p99 in ms | 7.8 / 56 | 4.7 / 18 |
| 150,000 | 58 / 2,916 | 79 / 4,919 |

A fifth undilated pair gave 1.55 and 0.87, and is left out as too good: the shard may have changed nodes. The dilated pairs are single runs, and their machine was too busy for more than a hint.

| Not kept, or not built | |
|---|---|
| Larger caches in the allocator | No gain in two pairs |
| Staging a whole run under one lock | About 3%. Each read between its calls would have to flush it first |
| Handlers on a second thread | They are a third of the time, so the first thread would still take 3.6 µs. And a view would always be held, so each run would copy up to 4,096 staged rows |

No instruction has over 2.2% of the samples. So no further cut of this kind reaches 2.3 µs. That needs a run to be one call from end to end: one message from each gateway, one record of keys and one reply. The owner's driver, at 3.2 to 4.7 µs a join, needs the same.
Followers take 0.9 µs on their drivers and 2 in the background, and are no limit.

## Wrong guesses

- I expected the cuts to a lone turn to save a quarter, and runs a third of the rest. Each saved about a fifth.
- I expected a quiet machine to be much quicker. The EPYC was not. Dearer traffic between its cores is the likely cause, which we did not show.
- The comparison of generated calls missed a run that was saved with no header, since a later call saved it. That bug has a story of its own.
- As with the groups, the story of a stale remembered read stopped catching its bug, since its holds now shared a turn. It now also runs with them kept apart.
