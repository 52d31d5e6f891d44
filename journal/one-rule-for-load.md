# One rule for load

Twelve mechanisms refused or slowed clients' requests, each with constants of its own. A caller with dear calls could still get everyone
else's refused, and a surge of plain clients outlasted itself by many seconds ([overload](overload.md#clients-that-do-not-hold-back)).

**All real figures here are from a machine whose 32 cores had a load of 40 to 180 from other work.** Capacity moved by a factor of two
between runs, so only large differences mean anything. "Before" is `e6eafbd`.

## Twelve, and now eight

| Before | Now |
|---|---|
| 1. An object's queue, cut at 1 s, or at 100 ms behind 256 requests | The **shedder**, for each flow. The 1 s stays as a deadline |
| 2. The run queue, late for 500 ms | The shedder |
| 3. The client's test for 200 late answers in a row | Gone. The gateway sees that queue now, with the shedder |
| 4. The gateway's throttle of an object | The **adaptive limit**, for each object and flow |
| 5. The client's allowance | The adaptive limit |
| 6. 8,192 waiting snapshot reads | Gone, since 8 bounds them |
| 7. 16,384 calls on a WebSocket | Gone, for the same reason |
| 8, 9, 10. The bounds on a node's calls, a gateway's bytes and a shard's bytes | Kept. They bound memory, and were not switched off |
| 11. Backpressure on reading clients: the intake's pause, and the inbox's | Kept |
| 12. The pace of the requests that a failover held up | Kept, in doubt: see below |

That leaves the two algorithms in `roost-load`, with six constants between them, three bounds and two paces. The schedule of
`Retry-After` is new, and makes eight. The pacing of links, batches and copies is not counted on either side.

## A surge of plain clients

A flood from one client waited in its socket and at its sender, where the gateway could not see it. The count of unread bytes would not do,
since a receive buffer of 128 KiB holds only some tens of milliseconds of calls. So a connection reads ahead, and notes when each portion came.

Refusing alone gains nothing, as every call is back a second later. So each refused call is given its own time to return. Those whose time is
beyond their client's patience give up: **the surplus is now refused, where it was answered up to 20 s late.**

Ten nodes on two cores, which serve about 40,000 requests/s: `CORES=2 scripts/bench surge --objects 10000 --slow-links 0 --seconds 12
--warmup 1 --rate 1500 --surge-rate N --plain-clients`. "Never" is not within 4 s.

| Offered | | Answers/s in the surge | Seconds until normal |
|---|---|---|---|
| 60,000 | Before, on cores that served 48,000 | 48,000 | 2 |
| | Now, on cores that were far busier | 15,400 | 2 |
| 90,000 | Now | 28,800 | 1 |
| | Without the shedder | 36,800 | Never, at a p99 of 3.6 s |
| 120,000 | Before | 25,300 | Never, at 15 s |
| | Now | 19,800 · 8,700 | 2 · never, with the generator itself 3 s late |
| | With `Retry-After: 1` | 19,600 | Never, at 21 s |

Four earlier runs at other rates, at a load of 60 to 150, gave 1 s, 3 s and twice never. The last two had 11 and 25 elections.

The price is the one that the old quotas showed. A refusal costs about a quarter of an answer, so at three times the capacity the gateway
soon answers only the one late call in eight that it always serves: 13,000 a second, a third of its best.

Clients that hold back, at 120,000, were normal within 2 s in every run:

| | Answers/s in the surge | Most memory of a node, MiB |
|---|---|---|
| Before | 39,100 · 32,300 | 57 · 60 |
| Now | 27,800 · 27,300 | 55 · 57 |
| Without the adaptive limit | 19,400 | 52 |
| Without the intake's pause | 34,400 | 117 |

**They lose throughput.** The gateway spends the surge's second second refusing the backlog of the first, and answers 16,000 in it. It used
to serve that backlog. Refusing few at first, and more as the queue goes on standing, might win that back and was not tried.

## One greedy caller

`scripts/drills greedy`: `recent` of a whole chat of 12 MB, fifty times a second, beside 200 posts a second. One run each.

| | Posts refused | Their p50 and p99, ms |
|---|---|---|
| Before | 52% | 2,700 · 4,500, much of it in the drill's own queue |
| The shedder alone | 73% | 106 · 613 |
| With a queue for each flow | None | 34 · 409 |
| **And other turns pass a slow read** | None | 5.2 · 18 |

Fair shares alone leave a post behind one greedy turn. But a read owns a view of its rows, so it need not shut the gate: it takes effect as it
begins, and answers with that version.

My first round robin turned as soon as a read began. Every quick read then lost its place to a slow writer, and a story caught that.

A result is now encoded only up to its limit, and a scan fetches 1 MiB at a time. A handler that collects rows still reads up to 32 MiB before
its result is known to be too large, since one that only counts them may read as much.

## The failover's pace

I expected to delete it, now that a failover is three times as short. A simulated site was lost under 3,000 to 12,000 writes a second, on
nodes that pay for their work, in a program that was not kept. Two seeds:

| At 12,000 | The longest wait of an orphan, ms | The neighbours' p99 meanwhile |
|---|---|---|
| With the pace | 583 · 423 | 58 · 56 |
| Without | 346 · 281 | 73 · 56 |

At 3,000 it made no difference. It stays because it was worth far more [on real processes](finding-leaders.md), which could not be
timed again, and a story holds it. The adaptive limit is no substitute: from no credit it grows by a tenth in each round trip.

Its rate then went from 6,000 a second to 16,000 (`6dd8d7d`), twice a gateway's peak. The story still holds. We did not time the two rates side by side.
