# A call's path on its shard thread

**Problem.** [One hot object](hot-object.md) should take 150,000 keyed joins a second under 10 ms, which is 6.7 µs each. It was said to take 21, and an ordinary request of the on-sale
[29 µs of shard thread](request-costs.md). **The target is still missed.** A join is a third cheaper, and the queue holds 10 ms at about 60,000 a second. [Later work](fresh-rows.md) built three of the options below.

## The measurements were misleading

Every earlier figure came from a build with `lto = "off"`, which inlines nothing between units, not even the subtraction of two instants. One commit took 19.4 µs a join on its shard thread
that way, and 11.7 as a release. Its driver took 10.7 and 5.1. The two profiles differ in kind. Without inlining it is flat, and seems to ask for fewer steps. In a release, applying rows
was 22%, searching for them 14% and first reads of a request about 8%, nearly all of it waits for memory.

Counts of instructions mislead in the same way. Steps 2 and 3 below left them as they were.

## What was built

| Step | Change |
|---|---|
| 1 | A leaf of `CowMap` is a page of 2 KiB with up to 32 rows and their bytes. A search compares eight bytes past the start that a node's keys share. A turn's rows, key record and header go straight into the staged tree, with no `Patch`. A shortcut's forecast times each follower once, where it timed each pair |
| 2 | Requests, filters and nodes are prefetched. An instance is found by its hash and number, with no name to clone. The search for a key shares the turn's view. Each new stored table has a filter that takes one read. The store remembered each thread's repeated reads |
| 3 | Repeated reads are remembered beside the staged rows, above all layers, and the store's table of them is gone. Staged rows are swept in place. A node's heads are counted, not halved. Replies and calls move by pointer |
| 4 | The layers of up to sixteen objects of an entry are prefetched together, and so are the nodes of small trees |

Instructions for each call on shard threads, from `crates/roost-sim/examples/call_costs.rs` with no inlining between units. All but the join come at 10,000 a second, so most have an entry or a roll call
nearly to themselves. The last row also has other changes to consensus from the same hour. Step 4 was not counted.

| | Join | Cart write | Hold | First write | Owner read |
|---|---|---|---|---|---|
| Before | 67,800 | 123,500 | 152,100 | 308,800 | 62,000 |
| Step 1 | 60,400 | 96,400 | 125,100 | 272,800 | 61,200 |
| Step 3 | 60,100 | 96,700 | 129,900 | 283,200 | 59,900 |

The forecast is 19,300 of a cart write's gain. About half of what is left of that write is consensus.

Release builds, offered 120,000 joins a second for 6 s, on eight cores of a busy machine whose speed swung by a fifth. One run each:

| | Before | Step 2 | Step 3 | Step 4 |
|---|---|---|---|---|
| µs a join on the shard thread | 13.0, and 11.7 when offered 80,000 | 9.3 | 8.7 and 8.6 | 8.7 |
| Thousands answered a second | 62, and 77 | 92 | 113 and 114 | 112 |

A release takes four minutes or more to build, so step 1 was not timed alone, nor was any part of a step.

The on-sale at 6,000 requests/s a site, with one core for each node. These are `perf`'s samples in each part for each sample in `serde_json`, whose work did not change. That takes out most of the machine's swings.

| | Before | Step 3, four runs | Step 4 |
|---|---|---|---|
| Applying entries, on all members | 5.7 | 4.8 to 5.4 | 4.6 |
| Reading rows | 3.7 | 2.5 to 3.3 | 2.0 |
| Ending turns | 3.4 | 2.7 to 2.9 | 3.0 |
| Beginning turns | 2.0 | 1.7 to 1.8 | 1.8 |
| Queueing calls | 2.5 | 2.0 to 2.2 | 2.2 |

So those parts are about a fifth cheaper. They are a fifth of such a node, so its load for each core moved by less than the noise.

## On a quiet machine

`TOPOLOGY=topologies/one-metro.json CORES_PER_NODE=5 scripts/bench hot-object --fresh-keys --protocol websocket --seconds 4 --warmup 1` on 32 cores, with release builds in turn.
Its clients retry, so an overloaded queue also pays for their retries. Every answer was right. Joins' p50/p99 in ms:

| Joins a second | Before | Step 3 |
|---|---|---|
| 60,000 | 158/2,984 · 6.2/47 · 91/1,675 | 6.6/13.0 · 5.8/8.8 · 5.9/8.0 |
| 100,000 | 165/3,934 · 187/5,255 · 181/4,882 | 157/2,998 · 166/3,936 · 139/1,578 |
| 150,000 | 3,953 · 2,644 · 2,910, with 74,000 to 125,000 shed | 1,303 · 1,496 · 1,665, with 0 to 37,000 shed |

The neighbours' p99 stayed under 10 ms up to 125,000. At 60,000 the shard thread was 77 to 87% busy, which is 13 to 14 µs a join. The busy machine gave 12.5 at that rate, against 8.7 when the
thread never rests. Every part is slower by about as much, so it is not the cost of a step. Caches that go cold while the thread sleeps are the likely cause, which we did not show.

### Thirteen million in the queue

One run after step 4, with five nodes that shared 32 quiet cores, built with link-time optimisation in 32 units. Keyed joins of random buyers came over WebSocket, and were never retried.

| | |
|---|---|
| Filling, with 120,000 offered a second | 13.03 million in 149 s, which is 88,000 a second where the target is 90 s. The rate fell from about 95,000 to 80,000. The owner had 180 to 260 MiB |
| A move to the next site, under 5,000 joins a second | 229 s. No join was refused. The middle half second had a median of 5.7 ms and a p99 of 10.2. The slowest join took 37 ms, midway, so **it missed the 20 ms that a move may add**, if the move was its cause. None near the cut-over took over 23 |
| The new owner killed, under the same load | No join failed, and the slowest took 264 ms |

After filling and at the end, the queue counted at least as many buyers as had been acknowledged. Their positions were not checked.

## What is left

Of a join's 8.7 µs:

| Part | Share |
|---|---|
| The handler, with its reads at 10 | 23% |
| Ending the turn, with staging four rows at 9 | 24% |
| Applying the entry | 16% |
| Beginning the turn, with the search for its key at 6 | 15% |
| Queueing, sealing and releasing | 10% |
| The watchdog and its clocks | 5% |

The store's filters grow with the queue: 5% at 600,000 buyers, and 18% at five million. Over half of the samples in the function that asks them are on the prefetch instruction itself, which
suggests misses of the TLB. One filter for the whole store would take one miss, but needs rebuilding as rows come and go.

| Option | Estimate | Why not |
|---|---|---|
| One view, draft and header for a run of calls | 17% of a join, by adding up what it would skip | Not built. Later handlers would run before the owner has accepted earlier results, which a full disk, a timer that falls due, a move or a repeated key can each overturn. The watchdog would have to part a run too. It gains an ordinary call nothing |
| Applying a leader's entries on another thread | 16% | Not built. Turns hold a view nearly all the time, so each row would copy its leaf and its branches |
| Keys in a hash table that is sorted at a checkpoint | 10% | Not built. Moves and exports need a view of them in order |
| A draft in one flat buffer | 2 to 3% | Not built. All allocating is 5% |
| Followers that apply nothing until a read | A quarter of a follower's 5 µs at most | Not built. The checkpoint needs the rows in order anyway. The 9 to 14 µs that followers were said to take included their work as gateways |
| Huge pages for the whole heap | 8.3 µs against 8.7, in one run | Not kept, for [the same reason as before](request-costs.md) |

The first three together would give about 5 µs on a thread that never rests. None reaches the target alone.

## Wrong guesses

- I expected pages to cut a join's instructions by a third. They cut 11%: an insert still takes about a thousand, in a build with no inlining.
- Sweeping the staged tree first rebuilt each leaf and joined any two that fitted, so the same leaves were split again a moment later. That was about 4% of the thread.
- The table of repeated reads was first in the store, which is only the last of four places that such a read looks in. It is in the commit "Overlap a call's waits for memory, and find instances by number".

## What guards it

The map is checked against a plain one, with keys that differ early, late or only in their zeros. The story `each_seat_goes_to_one_buyer_of_a_rush_though_refused_calls_have_seen_it_free` has refused calls read a
seat just before three buyers hold it. With `Bug::StaleRepeatedRead` planted, seats are held twice.
