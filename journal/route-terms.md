# A route keeps what its request asked for

## The problem

Three wrong answers had one cause. A request's key, its choice of stale reads and its stamp stopped at the route's handler. On real nodes, one keyed `PUT` took two seats, a client's read went behind its own write,
and a backup had a client's second write without its first. Each had been filed as unfixable, since a node cannot guess what the handler or the client meant. It need not guess: it can refuse, or go by the request.

## The key

In a request with an `Idempotency-Key`, a write must have a key or be marked `each_time`.

| Option | Verdict |
|---|---|
| Give such writes a key | [Built and undone](bugs/repeated-put-applies-twice.md): it skipped writes of correct apps |
| Fail just that call | A handler that counts attempts at a PIN, and ignores a failure to count, would let a visitor stop the count by sending a key |
| **Fail the request, whatever its handler does next** | Built, in the SDK's router, so nodes, the sandbox and both `World`s have it from one place |

Until `finish-upgrade` such writes pass, and a metric counts them. TypeScript's `eachTime` reaches the host as an argument of its own, since 0.4.0 refuses an option that it does not know, and the app must be mended while 0.4.0 still runs.

The Rust client used to key and repeat every `PUT`. That would have broken each handler that ignores keys, so it now repeats a route's write only under its caller's key.

## The choice of stale reads

`.snapshot()` takes a copy only if the request has `Roost-Read: snapshot`. A page that a browser loads by its address cannot ask, and so reads from owners.

## The stamp

The first design had answers carry their entry's stamp, and an owner rise to a request's stamp, but to no more than 500 ms past its own time. Two things were wrong with it.

**A cap lets one client spoil another's order.** A client whose stamps run ahead pushes owner A to its cap. An honest client is told that time, and takes it to owner B, whose clock is slower and whose cap is therefore lower.

| Option, by reasoning | Against it |
|---|---|
| No cap | Any client could send the backup's stamps 10 s ahead |
| Never rise, and wait until the stamp has passed | One clock that is 100 ms fast would add 100 ms to every stamped write |
| **Rise to 250 ms ahead, and wait for the rest** | Built. No stamp is then over 500 ms ahead of any node, so one beyond that was never told, and is ignored. With right clocks and honest stamps nothing waits |

**An answer does not know its entry's stamp.** A provisional reply can leave before its entry is sealed, and it is the followers' reports that release it. So in place of new fields in requests and replies, each node has one hybrid clock,
which every message between nodes bears while a backup runs. That is two variants on the wire, and about 10 bytes a message. It also orders a write after any read that its client was shown.

Both clients used to count on from the first time that they heard. They now count from the last, and never send less than the highest.

A client that sends no stamp and changes gateways is still two clients to the cluster.

## The test

`routes` in the simulator's stories sends the checker's calls through generated routes on the real router, with repeats, clocks up to 200 ms apart, clients whose stamps lie, moves and a crash. It finds every distinct cut of the backup by halving, and judges each.
It catches four planted bugs: an unkeyed write that passes, a copy that answers unasked, a gateway that ignores its client's stamp, and nodes that tell each other none.
