# Only a node's answer counts

## The problem

A model tester put mock front doors before real nodes. A waiting room's `200 {"queued":true}` made the TypeScript client report a purchase that never happened, and 9 of 20 watches then froze and called themselves current.
A proxy's 404, 521 or 522 for a lost node failed 5 of 5 writes beside two healthy gateways. The Rust client took any 2xx for the success of an admin call that has no result.

Each place had its own list of which foreign statuses to retry. The lists are gone: an answer is a node's or it is none.

## What shows that it is a node's

| Option | Against it |
|---|---|
| The header `Roost-Time` alone | A proxy may drop it, or hide it from a page on another origin, and the clients promise to work there. Release 0.4.0 sends none on routes. Users' mocks would all break |
| The body's form alone | Admin calls and routes have no form. And `{"result":"queued","version":1}` is not far-fetched |
| A nonce that the node echoes in the body | A route's body is its handler's, and 0.4.0 takes an unknown parameter of a read for an argument |
| **The form where there is one, and the header unless the way is shown to drop it** | Built |

An error's form, four members with a fixed word for the outcome, is proof enough. So a client that misses the header asks for a path that every node refuses. If the refusal comes with no header either, the way drops it.
The same refusal says whether routes bear the header, which is true from `finish-upgrade` on. Before that, a balancer could send the route to an old node and the question to a new one.

A call in the right form is taken without asking until its gateway has once sent the header. Otherwise each mock would need the header, and each call behind a dropping proxy a second trip.

## What cannot be told

An [echo](the-last-four-losses.md#a-proxys-answer) has since closed the first of these.

- A door that copies a call's exact form, and has answered every request of this client so far.
- Behind a proxy that drops the header, or before `finish-upgrade`: a door that answers only routes' paths and passes `/v1/`.

## Wrong guesses

- A probe first had to get `ok` from `/healthz`. Many proxies keep that path for themselves, and all their gateways would have looked dead. A probe that gets something else now asks for the refusal.
- The Rust client read a refused WebSocket handshake from the bytes that came with its head. Those may be cut short or chunked, which the old list of statuses hid. It now asks the same path again by plain HTTP.
- The TypeScript client let `fetch` follow redirects. A model tester's proxy passed a write on and answered 302, so the client sent a GET, and a real node refused that as `not_applied`. All 6 such writes had applied, and 14 of 16 redirects stopped failover. It now follows none, not even a 307, which may change the path.
- The console took any 2xx JSON for a node's. It now keeps the same rule.
- Five of our own mock nodes sent frames that no node sends, such as a version with no result. They now send whole ones.

## Cost

A proxy's own 401 or 413 is retried until the call's time is up, where it failed at once. The error then quotes the status. The Rust client parses a call's body once more over HTTP. Neither was timed.
