# Several promises held only if a proxy passed Roost's headers

The first row was known at 0.2.0. A model found the others by going through every header that a client or a node reads.

| Dropped | What followed | Fix |
|---|---|---|
| `Roost-Time`, from a socket's handshake | The client took the node for an old one, and stamped no frame | Every frame of a write has a stamp |
| `Roost-Heartbeats` | The Rust client fell back on `/healthz`, which a proxy may answer, so a frozen node's watch stayed current | The fallback is deleted |
| `Roost-Stamp` | A late copy could apply again | The query repeats it |
| `Idempotency-Key` and `Idempotency-Sequence` | Each retry applied again | The same |
| `Idempotency-Sequence` alone | A second write with equal arguments got the first one's answer, and never ran | The same |
| `Roost-Birth-Site` | The object was born elsewhere | The same |
| `Roost-Min-Version` alone | A snapshot could be behind its session | The client compares versions, and asks the owner |

Dropping `Roost-Read`, `Roost-Watch`, `Roost-Owner`, `Retry-After` or `Accept` costs time, or stalls a watch, and gives no wrong answer.

| Option | Against it |
|---|---|
| A mark in the query, and a refusal if its headers are missing | Safe, but no write would work behind such a proxy |
| The query alone | Nodes of 0.2.0 read only the headers |
| The least version in the query too | Nodes of 0.2.0 take it for an argument of the read |

**A wrong guess.** The parameters were first added to every path. A node of 0.2.0 reads all that follows the first name of an admin call's query as a node's id,
so `roost drain` would have failed during the upgrade, and a tenant's handler may read its query likewise. So the Rust client's `request` left every path with a query alone,
and such a write could still apply twice. Now it spares only admin calls, which use no key. A handler on a node of 0.2.0 then sees two more parameters, as it already did on a path with no query.
Asking the node first would not do: a balancer may send the write to another.

**Cost.** About 80 bytes more in each write over HTTP, and none on a socket, where busy clients' calls go.
A mock that matches a write's whole URL no longer matches. Our own page's tests did that, and failed until their patterns allowed a query.

**Tests.** `dropped_headers` in `roost-node` has real nodes behind a proxy that drops every header and doubles every request. The Rust client's mock node now sends none of Roost's headers.
