# Clients, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## The TypeScript client

- **A write applies once.** Each has an idempotency key that every retry repeats. Pass your own `key`
  if the write must also be safe to repeat after your program restarts. A key belongs to the token's subject. So once an attempt of a write may have applied,
  a retry takes a newer token only if that has the same signing key, `iss`, `tenant`, `role` and `sub`.
- **A read never writes.** Over HTTP it is a `GET`, or a `QUERY` if its arguments are too long for a URL, so a proxy
  must let both through. To `read` or `watch` a method that writes is a 405.
- **It fails over.** After a lost connection, an answer that is not a node's, a 503 or six seconds of silence it tries the next
  gateway. After a 429 it waits for `Retry-After`, or moves to a named neighbour that is among its gateways. Waits grow, and are random. A slow link is not silence.
- **It leaves a frozen site quickly,** as the Rust client does. A busy client leaves in 60 ms. In a client that makes no calls, watches leave after 9 s.
- **It comes back.** Once nothing has failed for 10 s, the next call makes it ask up to 16 nearer gateways, and later calls go to the nearest healthy one. Open watches stay where they are.
- **Reads and watches never go backwards.** One `Roost` is one session. It remembers the versions of its last 100,000 objects, and once it has forgotten any, it reads unknown ones from their owners.
- **Watches last.** They resume at another gateway if theirs is lost or stalled. They yield rising versions, for the arguments as they were when `watch` was called.
  A version comes again only if a deploy has changed its answer. A slow loop skips to the newest answer.

To end a watch, leave the loop or abort its `signal`. An error that `token` throws ends it too, so have that function retry a sign-in that may yet succeed.

| Value | Is |
|---|---|
| An integer beyond ±(2⁵³ − 1) | Read as a `bigint`, with every digit, although its generated type is `number`. Pass it as a `bigint` too |
| A `number` of that size | Sent as a double, which an integer parameter refuses, since it may have been rounded |
| A number with a fraction or an exponent | Read as a `number`, unless a double would change it. Then it is a `LongDecimal`, a `Number` object whose `text` has every digit and is what the client sends back. Arithmetic and your own `JSON.stringify` use the nearest double |
| In arguments: `NaN`, an infinity, an invalid date, `undefined` in an array, a function, a promise, a `Map`, a `Set` or a typed array | A `TypeError`, since JSON would change it |
| A `key`, `birthSite`, `signal` or `token` of `null` | Left out |
| An id, name or key that is neither a string nor an exact number | A `TypeError` |

Nothing is sent after such a `TypeError`.

## How calls travel

In a browser, calls go by `fetch`. In Node, a client that keeps calling moves to a WebSocket, where a small call takes far less CPU. The promises are the same on both, and if the socket cannot open, calls stay on HTTP.

- Retries, deletions, calls with a `birthSite` and calls of over 256 KiB go by HTTP.
- Watches share one socket for each gateway and token. Without a socket, each polls every 2 s or sooner, so 100 watches take about 60 of a user's 100 requests a second.
- A token that changes with every call keeps calls on HTTP, and gives each watch a socket of its own, so have a `token` function reuse each one.
- The socket for calls never keeps the process alive.
- It goes straight to the gateway, past any dispatcher set for `fetch`, and a load balancer sends all of its calls to one node.
  To keep every call on HTTP, pass `fetch`. Replacing the global `fetch` after importing the client, as mocks do, has the same effect.

In `clients/typescript`, `npm run bench -- ../../target/release/roost` prints the CPU time of a call, at the client and at its gateway.

## The Rust client

`next` never returns a result that is older than what the client has seen, and is safe to drop, as in `select!`.

A watch that returns nothing may have nothing to report, or may be cut off. `watch.status()` tells which. It works like Tokio's `watch::Receiver`, and another task can keep it.

| `WatchStatus` | When |
|---|---|
| `Starting` | No result has come yet |
| `Current` | The first result has come, or a stall is over, even if the object has not changed |
| `Stalled` | The node says so, the connection is lost, it has brought no proof from the last 5 s, or for 2 s all results have been behind the session |

So a watch is `Stalled` from the moment that its machine wakes from sleep, and while its runtime is blocked. On a link too slow for its updates it stays so, and returns ever older results.

A frozen gateway closes no connection. So the client learns how long each gateway's answers usually pause, and after three times that long it probes the others.
If one answers, the waiting calls go there, under the same keys. A busy client near its gateway leaves a frozen site in about 15 ms, and a new client in 0.75 s. A call of over 4 KB stays up to a second longer, and a `request` with a body of over 2 MiB for at least 6 s.

Watches follow 250 ms later, and do not move back. In a client that makes no calls, they leave after 6 to 9 s.

### A slow link

While an answer is still arriving, each part of it renews the 6 s of all calls at that gateway. An upload gets a second more for each 16 KB, up to 30 s. Neither extends `patience`.

With `Auto`, watches and the first calls go by HTTP/2. A client that keeps calling opens a WebSocket, where small calls cost both ends less. If that cannot open, calls stay on HTTP/2.
A gateway that lacks HTTP/2, as many proxies do, is called by HTTP/1.1.

Even with `WebSocket`, a call or watch goes by HTTP if it is over 256 KiB, names a birth site, or has a key with anything but visible ASCII.

`cargo run --release -p roost-client --features clap --example call_cost -- --dir .roost` prints the CPU time of a call by
protocol and size, at the client and at its gateway.

## Memory

The client reuses its idempotency keys, so an object keeps only as many records for it as it had writes in flight at once.
It remembers an object's version until every snapshot must have it, or for as long as it is watched. Past 262,144 objects in 3 s, snapshot reads of the rest go to their owners.
