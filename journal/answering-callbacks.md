# A callback answers the caller

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

**Problem.** A turn could ask another object and hear back, but its client had its answer by then. So a transfer between two accounts needed a state machine, and a client that polled or a
method that postponed itself. It should be one call, which runs to its end through any fault, gives a repeat the same answer, and takes under 10 ms within a site.

## The design

The message and its callback were already durable and applied once. The only new thing is that a call's record is written in two steps.

The asking turn records a placeholder under the call's key, or its attempt id if it has no key. So every check that stops a repeat from running works unchanged, through moves, exports and restores.
It also writes a *promise* row, named by the callback's lineage, which says what record to fill in. The callback's turn replaces the placeholder and removes the row, in one record with its own changes.
A callback that asks again passes the promise on. Tries that find a placeholder wait in the owner's memory, and their gateway repeats them if that is lost.

| Option | Why not |
|---|---|
| The message carries the waiting client's address | A repeat may come through another gateway, after a move, or days later. The answer has to be in the object anyway |
| A row of pending calls that each call looks up | Every keyed call would pay a lookup. The placeholder is found by the one that it makes already |
| A callback that returns `Err` keeps its changes | A refund must both write and refuse, but everywhere else `Err` undoes the turn. `Answer::refuse` says it outright |
| The turn waits, with its object locked | Two objects that ask each other would deadlock, and an outage of one would stop the other |

A key does not expire while its answer is pending. If an operator discards the callback, the call ends with `callback_dropped` and an unknown outcome, since its first turn stands.

## Speed

In the simulator a transfer took 7.5 ms within a shard, but 11.2 ms at the median within a site. Before a message left, its receiver's shard had a quorum confirm that it still led.
That keeps a message out of the channel to a shard that is cut off. Shards that were founded on the same sites fail together, so between those the check is skipped, and the median fell under 10 ms.
Sending on a hint, with no question at all, would save up to 1 ms more. It was not tried, because a channel's record cannot be taken back.

On real processes it first seemed to be at the target, and not safely under it. These are the manual's accounts in TypeScript on `roost dev`, on a shared machine, one run of each. A transfer is three commits in a row.

| Median, ms | One write | Within a site | To the next site | New York to London |
|---|---|---|---|---|
| TypeScript client, WebSocket | 3.5 | 9.5 | 14.9 | 252 |
| TypeScript client, `fetch` | 5.7 | 12.4 | 17.6 | 253 |
| Rust client, HTTP/1.1 | 3.4 | 9.4 | | |
| Rust client, HTTP/2 | 3.8 | 10.5 | | |
| Rust client, WebSocket | 3.6 | 10.2 | | |

Those figures were mostly the busy machine and the build. These are from three runs at `58fa74c1` with LTO on a quiet 32-core machine, by the example `time_live`, in one metro with accounts in Rust. The host took 32 s from the third.

| Median and p99, ms | One write | Within a site |
|---|---|---|
| HTTP/1.1 | 2.4/3.4, 2.3/2.7, 2.5/3.1 | 7.0/9.7, 6.7/7.5, 7.4/9.4 |
| WebSocket | 2.3/2.8, 2.3/2.7, 2.5/3.4 | 6.8/8.0, 6.6/7.7, 7.2/9.6 |

No shard may act on what another has yet to commit, so the floor is three commits. Their round trips alone take 4.2 ms here. A transfer takes 2.9 times one write, so it can only get faster as writes do.
The question to the receiver's shard goes during the first commit. So the guess that a hint would save 1 ms looks wrong, and it was not built.

With [events](lists-events-presence.md), it first made an ordinary call up to 1% dearer, mostly by larger structs that each turn moves. Inlining, and a cheaper test for a turn with no changes, won most of that back.

| Instructions on the shard's thread, by `call_costs` | Before | At first | Now |
|---|---|---|---|
| A join | 42,892 | 43,138 | 42,833 |
| A write to a cart | 60,728 | 61,076 | 60,898 |
| An owner read | 36,004 | 36,360 | 35,887 |

## Under faults

Eight runs on real processes made 25,219 of the manual's transfers among 18 accounts that kept moving, and repeated many under their keys. Seven had faults: kills, power cuts, partitions, stepped clocks, hung disks or changes of members.
Each key had one answer, and each balance was what the answers made it.

## What went wrong

Random transfers lost some calls' answers, in eight of the first 29 seeds. The first guess was that the record of attempts had been trimmed at its horizon. That needed a guard too, but was not the cause.
A move split its changes into chunks, and that reversed the order of the attempts among them. It had never mattered, because an attempt was written once. Now the placeholder landed on top of the answer.
A story that was written for it passed with the bug in place, so a unit test of the chunks holds it.

## Larkspur still postpones

Its two postponed methods wait for a state that several pages share, and not for one reply. They must also work before `finish-upgrade` and after a return to 0.2.0, when no callback can answer. Neither got simpler.
