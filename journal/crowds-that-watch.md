# A crowd that watches must not slow those who buy

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

**Problem.** In 0.2.0, 10,000 buyers who watched their place in line took other writes' median from 4 ms to 91, though no place changed. Each distinct watch ran on the
driver at every version, 150,000 turns a second, and was sent whole even if its answer was the same. A chart of 10,000 seats cost each buyer 189 kB/s.
The target is 170,000 watching buyers on an 8-core node in 4 GiB, near writes under 10 ms, each change seen in 250 ms, and a twentieth of the chart's bytes.

The first five changes below were made in one stretch, and their figures were not kept. So this entry has their joint effect, and says where a change was not timed by itself.

## What changed

| Change | Removes | By itself |
|---|---|---|
| Watches leave the node for a thread of their own (bff95e6e) | Every run from the thread that commits | Not timed. That thread is 4 to 5% busy with 56,000 watches |
| A watch runs again only if a row that it read has changed, and the same answer only reports its version, once in 3 s (bff95e6e) | Runs and sends that grow with writes times watchers | By count: a place is sent once in 3 s, where it was sent up to 20 times a second |
| Differences, as edits of the result's text (07811c77) | Whole charts | 185 kB/s for a buyer's chart became 5.9. The beat hardly matters here: with 20 buyers and no beat it is 6.4 |
| Idle objects rest in their streams (5aed5bdb) | A visit to every watched cart at each beat, proof and renewal, at both ends | Not timed. A story counts that one change wakes one object of 200 |
| A crowd's updates come on each connection's beat (8a29c7e2) | Two thirds of the writes to sockets | 20 updates a second became 13.5 with 1,500 buyers, and 6.5 with 15,000 |

Read sets alone would have gained nothing for Larkspur, since `position` read the row that every join changes. Its queue now marks the front in blocks of 64 buyers.
A tenant can make the same mistake, so the manual says so.

Edits work on text and not on the JSON's structure, because a chart is one long string, and because they cannot disturb a long number or an order.

Together, with 2,000 buyers and 9,000 watches, five nodes and the generator sharing eight cores, one run each:

| | 0.2.0 | Now |
|---|---|---|
| Near writes, p50 and p99 | 6.3 and 15.4 ms | 3.0 and 7.3 |
| The buyers' node | 3.0 cores | 1.3 |
| A change of the chart is seen, p99 | 182 ms | 121 |
| A change of a place is seen, p99 | 106 ms | 55 |

## The target

A process here may open 20,000 files. So 15,000 WebSockets shared 170,000 watches: each had the counts, the chart and a cart, and eight or nine places.
There were 500 holds, 500 joins and 200 changes of carts a second. The machine was a quiet 32-core AMD EPYC, the commit 1b70ef0a, and there was no TLS.

```sh
TOPOLOGY=topologies/one-metro.json CORES_PER_NODE=8,2 scripts/bench watchers \
    --buyers 15000 --watchers 170000 --neighbour-rate 1000 --warmup 7 --seconds 6
```

| Three runs | | | | Target |
|---|---|---|---|---|
| Near writes, p99 ms | 6.6 | 6.5 | 6.5 | Met |
| The node's memory, MiB | 938 | 938 | 935 | Met |
| A buyer's chart, kB/s | 5.6 | 5.9 | 5.9 | Met: a thirty-second |
| A change of a place is seen, p99 and worst ms | 102, 119 | 114, 164 | 139, 185 | Met |
| The same for a cart | 94, 109 | 108, 157 | 139, 241 | Met |
| The same for the chart and the counts | 237, 347 | 238, 359 | 269, 414 | **Missed** |
| Three client threads, cores | 2.74 | 2.60 | 2.78 | |

No watch stalled, and every update was right. A change should take 205 ms at most: 5 to commit, 50 until the push and 150 until the beat. The rest is beats that came late on full threads.
They come late by design, so that calls still pass, and the writes' figure shows that they did. An 8-core node has since been given four client threads. I expected that to leave each about 70% busy and meet the target. It does so only at the p99, and only on a quiet host:

| Four client threads, no link-time optimisation | | | |
|---|---|---|---|
| The host kept the machine waiting, s | 0.1 | 16 | 44 |
| Near writes' p99 in the worst second, ms | 6.4 | 7.4 | 21 |
| A change of a place is seen, p99 and worst ms | 98, 156 | 231, 339 | 261, 406 |
| The same for a cart | 115, 168 | 273, 344 | 234, 376 |
| The same for the chart and the counts | 230, 331 | 377, 592 | 315, 558 |
| The whole node, cores | 3.4 | 4.2 | 3.8 |

**170,000 real connections would miss by far,** if all watch an answer that keeps changing. A connection's beat costs 28 µs, all included. At 150 ms that is 1.1 million beats a second, or 32 cores.
Four threads would give each buyer an update about every 1.2 s. So an 8-core node serves about 20,000 such buyers on time. Buyers who watch only their place need one report and one ping in 3 s.

## What failed

A third of a client thread's samples are in the kernel, which on loopback also delivers each packet and wakes the generator. The rest is spread thin.
Two guesses were built, and timed with 5,000 sockets as the client threads' share of a core.

| Guess | Commit | Before | After |
|---|---|---|---|
| Each update makes the socket look for a command three times, through five layers. Ask only when it has been woken | 15354cdb | 1.15 | 1.15 |
| `SelectAll` makes a task and a waker for each item, so each update parks again for its report. Keep one waker for life | 8b414bfa | 1.15, 1.2 | 1.2, 1.1 |

Both removed what the profile had named, and the samples moved to the next function that touched the same memory. A connection's state is cold after 150 ms, and whoever comes first pays for that.
Both were taken out. What could gain is fewer separate allocations for a connection, or fewer writes.

A beat of 200 ms would save a quarter of the writes, but with the push it passes 250 ms even on an idle node. It was not tried.

## What the time is made of

The same command on a quiet host, at a later commit, with a log of late beats. One run each:

| | The chart is seen: p50, p99, worst ms | Client threads, % busy | Near writes' p99 |
|---|---|---|---|
| As it is | 106, 194, **222** | 60 to 69 | 5.5 |
| With 15 threads in the generator and not six, as below | 105, 194, **267** | 67 to 83 | 7.2 |
| With the node's pushes 20 ms apart, which changed nothing, since each object has 50 too | 110, 202, **242** | 69 to 80 | 8.5 |
| A beat of 100 ms | 87, 178, 272 | 99 | 6.8 |

The median and the p99 are what the design gives: 5 ms to commit, up to 50 until the push and up to 150 until the beat. That leaves 45 ms for any hiccup. In the run of 267, beats were up to 147 ms late in the second when the load began
and woke all 15,000 at once, and 72 in the next, which was measured. A socket's write is 40% of a client thread, and takes longer when it must wake an idle generator.

A beat of 120 ms took 18 ms off the p99 with 4,100 buyers on one thread, filled that thread, and took writes' median from 2.8 ms to 4.5. Letting a late thread's beats slip, so that no connection misses one, gave a worst of 268 and 610 ms
on a full thread against 264 and 266 without. Those runs were on a busy machine, and neither was kept. The commit "Try early refusals, bounded rounds and beats that slip, by variables" has both.

What is left to gain is the push. A node that is a member of the hall's shard has its rows 50 ms before its watches do.
