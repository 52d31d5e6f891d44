# Overload and hot objects

The target is 80% of the best useful throughput at three times the load, and normal latency 2 s after.
The mechanisms here were since replaced by [one rule](one-rule-for-load.md).

## Refusing is not free

A 429 over HTTP costs a good part of what an answer does. If it costs a third, a node that refuses two
requests in three has nothing left for the third. So shedding at the server cannot meet the target alone.
The node refuses a rationed share, which tells clients to hold back, and the client library then fails the
surplus itself. The gateway does the same on behalf of one overloaded object.

The sign of overload is how long a task waits for the node's thread. A limit on requests in flight cannot
tell overload from a failover or from far objects, which hold many requests and no CPU.

## Wrong guesses

- **100 ms of lateness is overload.** It is also what catching up after a failover looks like. Refused
  calls waited a second for their retry, and the last orphan answered after 2.4 s. At 500 ms (`960a4a2`)
  that was 1.70 to 1.98 s. The price is a larger backlog at the start of a real surge.
- **A fixed half millisecond of turns in each round is fair.** Input is not bounded in the same way. A
  profile of a flooded owner showed 2.6% of its time in turns and the rest in taking requests in and
  shedding them. Waiting turns then got three times what the rest of the round took. In one noisy pair of
  runs, sheds fell from 1,561,000 to 288,000.
- **An object's queue may be a second long.** Gateways sent twins after half a second, into that same
  queue. They now send none to an object that is declining, and a long queue is cut at 100 ms.

## The first design, measured

Ten nodes on four cores serve about 63,000 requests/s. At 210,000 for four seconds (`960a4a2`, before the
turns' share, three runs) they answered 34,000, 38,000 and 57,000 a second, and latency was normal after 3 s
or more. Memory rose from 0.4 to 1.4 GiB for all ten. One run lost leases, with 23 elections. That was a
miss on three counts.

With the turns' share, and clients that send less after a late answer (`2cfa426`, 190,000 requests/s, three
runs), they answered 49,000, 68,000 and 69,000 a second, in 0.8 to 1.0 GiB and with no election. The p99
of near writes was back under 1.5 times its earlier value after 1 s in one run, and not within 4 s in the
other two. The load generator was itself 55 to 174 ms late.

## Why it collapsed

Figures from here on come from a machine about twice as fast, whose speed also drifted by a third within
the hour, so compare only those in one sentence or table. The surge is ten nodes on two cores:
`CORES=2 scripts/bench surge --objects 20000 --slow-links 0 --rate 2500 --surge-rate N`.

At 180,000 requests/s the first design (`7afe561`) answered 18,000, 3,400 and 11,000 in the surge's three
seconds, grew from 402 to 1,167 MiB, and had not recovered 3 s later. I had suspected retries and the
500 ms that it takes to notice. The cause was intake. An HTTP/2 connection reads all that has arrived and
starts a task for each request, and a request passes through the run queue about four times. At three
times the load each pass is three times as long as the last, and the gauge reads only as a pass ends.

So a connection now reads 16 KiB and waits for the run queue (`c8d9aea`). The same run gave 33,000, 33,000
and 42,000, in 561 MiB, and was normal after 1 s. Yielding is not enough, since `h2` reads again for each
request that it hands over. The connection waits for an empty task instead.

## A refusal is only a signal

That was still about 80% of the 43,000 that those nodes served at 45,000 offered. The node refused its
whole backlog, at a cost, and then ran on queues too short for full batches. Now it refuses one late call
in eight, late means 50 ms, and the client scales what it sends by its answers' delay (`4f05332`). That gave
54,500 at 150,000, more than what I had taken for the capacity. Deep queues are cheap to serve, so the best
throughput is found under overload, and latency at that rate is hundreds of milliseconds.

## Who can see a backlog

With paced intake a flood waits in its socket and the run queue stays short, so something else must notice.

| Sign | Answers/s at 260,000 to 270,000, three seeds | Seconds until normal |
|---|---|---|
| The node: this socket has not been empty for 500 ms (`c8d9aea`) | 92,300 · 88,400 · 94,500 | Over 3 in each |
| **The client: 200 answers in a row were 400 ms late** | 85,600 · 82,800 · 75,900 | 1 · 1 · 1 |

The first did well for a while, and failed as soon as rounds became shorter. Most likely the run queue had been
raising the alarm all along: a flooded socket can be empty for a moment while the rest waits at the sender.
I did not trace that. It would also have refused a loader with a thousand calls in flight and no delay to
speak of. Its row shows the most that the nodes can do, and the second has 93%, 94% and 80% of that. Memory
was at most 662 MiB for all ten, with no election.

The client counts delay from its fastest answer, and asks that *every* answer be late. Otherwise a distant
gateway, a far object or a failover would look like overload.

## Clients that do not hold back

With the allowance taken out of the generator, 225,000 requests/s got 84,800 answers a second, in 851 MiB
and with no election. Latency was not normal 4 s after, since the client's own backlog was still arriving.

`surge --plain-clients` (the experiment `surge-plain`) is such a client, which also retries with jitter. Its flood waits in
its sockets, so the gateway refuses none of it. To learn what refusing could do at best, I gave each node a fixed quota, and
refused the rest before any parsing, with a body made beforehand. At 270,000 requests/s, where the nodes serve about 82,000:

| Admitted a second | Refused calls | Answers/s in the surge | Seconds until normal |
|---|---|---|---|
| All | None are refused | 82,600 · 79,700 · 81,600 | Over 4 in each |
| 65,000 | Give up | 66,400 | Over 4 |
| 55,000 | Give up | 56,500 | 3 |
| 45,000 | Give up | 46,600 · 46,100 | 2 · over 4 |
| 25,000 | Give up | 25,900 | 1 |
| 45,000 | Retry | 46,100 | Over 4, with a p99 of 20 s and more |

By those runs the cheapest refusal costs about a fifth of an answer. A node that keeps up with three times its capacity then
answers half of its best, and 80% would need refusals that cost under a tenth. So **no quota meets both 80% and 2 s.**

With retries, refusing gains nothing at all. Every call comes back, so four seconds at three times the capacity are twelve
seconds of work whatever the gateway does, and each refusal adds to it. The gateway was left as it is: full throughput, bounded memory and no
election, with a recovery about twice as long as the surge. Only a client or a proxy that drops the surplus does better.

wrk against one node of five on two cores got 64,000 answers a second on 1,000 connections. On 15,000 it
got 39,500 and 4,600 refusals, at a p99 of 344 ms and in 291 MiB. That run includes opening the connections,
and I did not find out how much of the loss is theirs.

Reading the limits showed one way to exhaust a node. Sixteen HTTP/2 connections that never opened their
window could hold all 250,000 streams, with no token. A share for each connection would only raise the
number of connections needed. Past 50,000 stalled streams the node closes those that have the most
(`aae93eb`).

## The hot object

The owner's thread is the limit. A join cost it about 15 µs on a crowded machine: 38% HTTP for its own
site's clients, 32% the turn, and 25% the driver, which is links and applying the entry. One queue fell
behind at 60,000 joins/s over HTTP/2 (`069a31c`), and at 75,000 over WebSocket
(`960a4a2`). I expected four nodes to a site to help, by taking three quarters of the HTTP off the owner.
It fell behind at 75,000 too. With the turns' share (`2cfa426`) it answers 86,000 to 89,000 of 100,000 a
second over WebSocket, and its node refuses its neighbours' calls as well.

I expected copies, hash lookups of the object and JSON to be the waste. A call tree of the owner at 80,000
joins/s over HTTP/2 said otherwise:

| Share | Where |
|---|---|
| About 28% | Reading, staging and applying rows. The idempotency key is one of a join's four |
| About 21% | HTTP for the owner's own site |
| 11% | Links: decoding, TLS and system calls |
| 2.4% | Searching the output gate for a place that is always its end |
| About 2% | JSON, all parses together |
| Under 2% | Hash tables of every kind |

The search went, and so did a second encoding of the key (`4ce1aac`). Running many turns against one draft
would save about a tenth by this tree, and would blur what a turn is, so it was not built. Running them on
another thread would make every commit copy the layers that their views hold.

**Clients move to a second thread** (`b587623`), since they are the one large part that needs nothing of the
core. With everything else equal, at 100,000 joins/s over HTTP/2, the p99 of the neighbours' near writes
fell from 1,486 ms to 16 (single runs, the second under a profiler). The node then takes 1.5 to 1.7 cores in
place of 1.1. So connections move only while it runs 40,000 turns a second for other gateways.

**Turns get as long as the rest of the round**, where they had three times that. Finishing a turn is itself
part of the rest, so with any backlog rounds grew to their limit of 20 ms, and a neighbour's write waits for
several. At 220,000 joins/s the neighbours' median fell from 129 ms to 5.3. At 100,000 one pair of runs went
the other way, with a p99 of 8.8 ms before and 10.1 after.

Together with cheaper rows in storage, the neighbours' near writes had a p99 of 3.1, 4.0 and
3.6 ms at 100,000 joins/s over HTTP/2, 4.0 over WebSocket, and 4.6 at 130,000. In a slower spell of the
machine, on earlier commits, it was 9 to 10 ms. At 220,000 the generator could not send everything, and over 1%
of the neighbours' calls went unanswered.
