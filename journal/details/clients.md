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
