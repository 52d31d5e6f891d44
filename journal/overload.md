# Overload and hot objects

The target is 80% of the best useful throughput at three times the load, and normal latency 2 s after.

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
  shedding them. Waiting turns now get three times what the rest of the round took. In one noisy pair of
  runs, sheds fell from 1,561,000 to 288,000.
- **An object's queue may be a second long.** Gateways sent twins after half a second, into that same
  queue. They now send none to an object that is declining, and a long queue is cut at 100 ms.

## Measured

Ten nodes on four cores serve about 63,000 requests/s. At 210,000 for four seconds (`960a4a2`, before the
turns' share, three runs) they answered 34,000, 38,000 and 57,000 a second, and latency was normal after 3 s
or more. Memory rose from 0.4 to 1.4 GiB for all ten. One run lost leases, with 23 elections. That was a
miss on three counts.

With the turns' share, and clients that send less after a late answer (`2cfa426`, 190,000 requests/s, three
runs), they answered 49,000, 68,000 and 69,000 a second, in 0.8 to 1.0 GiB and with no election. The p99
of near writes was back under 1.5 times its earlier value after 1 s in one run, and not within 4 s in the
other two. The load generator was itself 55 to 174 ms late.

## The hot object

The owner's thread is the limit. A join cost it about 15 µs on a crowded machine: 38% HTTP for its own
site's clients, 32% the turn, and 25% the driver, which is links and applying the entry. One queue fell
behind at 60,000 joins/s over HTTP/2 (`069a31c`), and at 75,000 over WebSocket
(`960a4a2`). I expected four nodes to a site to help, by taking three quarters of the HTTP off the owner.
It fell behind at 75,000 too. With the turns' share (`2cfa426`) it answers 86,000 to 89,000 of 100,000 a
second over WebSocket, and its node refuses its neighbours' calls as well.

Reaching 100,000 needs 10 µs a join in all. What is left to try: keep clients off a hot owner altogether,
decode requests without copying them, and run a batch of one object's turns against one draft.
