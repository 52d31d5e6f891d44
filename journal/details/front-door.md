# Front door, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Late copies

A request that its client gave up may wait in a paused node or proxy until its idempotency key has expired. It must not then apply again.
A node that has not run for 20 s closes its clients' connections, and runs no write that it had not passed on. An owner refuses what another node passed on over 15 s ago.
Against a proxy, the only defence is `Roost-Stamp`.

A try whose stamp is over 45 s old or 10 s ahead does nothing, and gets that 412 unless its key already has an answer. A gateway's 412 counts against no rate limit.
To avoid sending a large first write twice, ask `GET /v1/time` with a stamp of 0, which needs no token.

A node that has yet to find the time answers `/v1/time` with 200, and leaves the stamps of keyed calls to their owners. It refuses other stamps with 503 `unavailable`.
That can last while its shards wait for a missing member, so give clients a gateway in another metro too.

## Proxies

If the echo or `Roost-Time` is missing, Roost's clients ask for `/v1/objects/-/-/-/WORD`, which every node refuses. They take the answer only if that refusal lacks it too, as it does behind a proxy that rewrites headers.
Until `finish-upgrade` no node echoes, so a success needs `Roost-Time`, and a route's answer needs nothing until refusals have `Roost-Timed: routes`.
A mock server must echo. A `Response` that your own `fetch` makes up need not.

## Heartbeats

A dead connection says nothing, and on a slow link events queue in the network's buffers. To tell either from a quiet object, a client needs **heartbeats**.
It asks with `Accept: text/event-stream; heartbeats=on`, and the header `Roost-Heartbeats: on` confirms them. A browser, known by `Sec-Fetch-Dest` or a `User-Agent`
that begins `Mozilla/`, always gets them.

A heartbeat is the event `current` or `stalled`, with data such as `{"elapsed_ms":3002}`: the time from the request until it was sent, by the node's monotonic clock.
One comes at the start, every 3 s, and when a stall begins or ends. `current` means that the node had no newer answer than the last one sent, which may be a `problem`.

This page sees a frozen node, a dead connection and a growing queue within 5 s. It cannot see a delay that the stream had from its first byte, or time in which its own timers stood still.

`EventSource` gives up at any status but 200. So a browser gets a 429 as a 200 with one `problem` event and a `retry`, and asks again by itself.

Reads and watches work through nginx and Varnish with their default settings: streams carry `X-Accel-Buffering: no`.

## Limits

| What | Limit | Past it |
|---|---|---|
| Body, or WebSocket message | 2 MiB, within 30 s | 413 or 408; a WebSocket is closed |
| Headers | 64 KiB, and 1,000 of them over HTTP/1.1 | 431. Past 256 KiB, an HTTP/2 connection is closed |
| Requests to join the cluster | 20 a second at each node | 429 |
| Id, idempotency key | 256 bytes each. An id has no control characters | 400 |
| Calls in flight | 16,384 on an HTTP/2 connection, 50,000 on a node | HTTP/2 holds the rest back; 429 |
| Bodies over 2 KiB in a node's memory, both ways | 256 MiB, shared by caller, and 704 MiB with all reserves | 429 for large requests and reads; small ones carry on |
| The latest updates of all watches, each counted once | 128 MiB | 429 for a new watch. An open one is stalled until there is room |
| Older updates of over 2 KiB that slow watchers are still reading | 128 MiB | The connections that read the oldest are closed |
| Edge handlers running | 10,000, but any route may have about 60 | 429 |
| Waiting for an object, or for a snapshot read's turn | 1 s, and a share of the room | 429 |
| Silence before the first request, apart from any wait for its handshake; between requests | 10 s; 2 minutes | The connection is closed |
| Taking nothing of what is sent. Over HTTP/2, also giving no window to any body of over 2 KiB, or to any watch | 30 s | The connection is closed |
| HTTP/2 streams, watches included | 250,000 on a node | The new stream is reset |
| HTTP/2 streams that wait for their client to send or read | 50,000 on a node | The connections with the most are closed |

The following can be set under `[limits]` in `node.toml`. The rates and `server_watches` do not apply under `roost dev` or on a test bed.

| Setting | Default | Meaning |
|---|---|---|
| `connections` | 100,000 | Each takes about 17 KiB. Lowered to fit the limit on open files, of which half or 4,096 are kept for the disk, links and effects. Below 8,192 files, an eighth as many effects run at once. When full, the node closes idle connections to admit new ones. |
| `user_requests_per_second` | 100 | For each user at each node, with a burst of one second's worth. |
| `server_requests_per_second` | 200,000 | The same, for each server token's subject. |
| `user_watches`, `server_watches` | 100, 100,000 | Open at once, for each caller. |

## Shares of memory

A node checks the route, the token and the caller's rights before it reads a body. Only `#[roost(user = ...)]` has to wait for the arguments.
A request or an answer of over 2 KiB then counts against its caller while the node holds it, unless it is an edge handler's static or shared bytes. It must fit in every share that applies:

| At each node | Share |
|---|---|
| All callers with no token, together | 16 MiB for requests, and 16 MiB for answers |
| One user | 16 MiB |
| All of a tenant's users | 128 MiB |
| One server, by its token's subject | 128 MiB |
| All of a tenant's users and servers | 192 MiB |
| Everyone. An admin has no other limit, and neither has anyone under `roost dev` or on a test bed | 256 MiB |

A caller may also have one answer that is larger than its share. So that a few greedy callers shut nobody out, there are reserves for those that hold little:
a tenant with up to 16 MiB, and, with no token, a connection with 1 MiB or an address (or IPv6 /64) with 4 MiB. Those with 128 KiB have a further one. Behind a proxy, all callers have its address unless it is among the `trusted_proxies`. Each connection also has room for one answer of `/metrics`.

A request or a read's answer that does not fit gets 429 `overloaded`. A write's answer is sent all the same, and until the caller has read it, its new writes may get 429 before they apply.
If such answers pass twice a caller's share, 192 MiB for a tenant's users, 320 MiB for a tenant or 384 MiB for the node, further writes in flight get 429 with the outcome `unknown`. A repeat under the same key fetches the answer.
With no token, such answers may take 16 MiB for an address, and 32 MiB for all.

When a share of the callers with no token is full, and one who holds little needs room, the node closes the stalled connection with the oldest body. Each 16 KiB that a connection carries earns it a second, up to ten ahead, and it has stalled once those are spent.
If none has, a new answer gets 429. A new upload then closes the uploader that holds most, if that is over twice as much and is not a trusted proxy's HTTP/2 connection.

## Origins

A request from any other `Origin` gets 403, unless the page came from a node of the cluster. That holds for WebSockets and under `roost dev` too, so a
page that you happen to visit cannot write to your local cluster. Where no tokens are needed, a page counts as a node's
only if it was loaded from that node's URL, an IP address or `localhost`.
