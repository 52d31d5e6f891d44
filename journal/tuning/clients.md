# Clients and handlers, as tuned at `193d4183`

These details left the manual when it was [shortened](../short-manual.md). The code has the present values.

## Late copies

| It waited in | What stops it |
|---|---|
| A node | A node that has not run for 20 s closes its clients' connections, and runs no write that it had not passed on. An owner refuses what another node passed on over 15 s ago. |
| A proxy | Only `Roost-Stamp`, since without it the copy is just like a new write. |

## Differences

The first answer is whole, and so is the first after a refusal. So is a result of under 128 bytes, and one whose steps would take over half its size or 15 KiB. A node works out each step once for all its watchers.

## The Rust client

From the first `next` on, a task follows the object and keeps only its newest result, so a slow loop skips versions. `next` never returns
one that is older than what the client has seen. If the client's own calls keep ahead of a watch for 250 ms, the watch reads from the owner.

### A silent gateway

A frozen or cut-off gateway closes no connection. So the client measures each gateway's *usual silence*: the longest recent gap in its
answers while a call was waiting. It is taken over at least 1 s and 16 answers, starts at 250 ms, and stays between 4 and 600 ms.

| Silent for | The client |
|---|---|
| Twice the usual | Probes it |
| Three times | Probes the other gateways, about four after each further usual silence, up to 16 |
| Until one of those answers | Sends the waiting calls again under the same keys, and avoids each silent gateway until its next answer |

A busy client near its gateway leaves a frozen site in about 15 ms, and a new client in 0.75 s. If no gateway answers, no
call moves. A call that has moved stays at least 50 ms at its next gateway, and four times as long at each after that.

Open watches wait for 250 ms more of silence before they follow the calls, since a watch that has moved does not move back. In a client that makes no calls
they leave after 6 to 9 s.

A gateway that answers but is cut off from its cluster says that its watches are stalled, and they move to
the next. If no gateway reaches the object within the client's patience, `next` returns `unavailable`, and can be called again.

### A slow link

An answer that has been arriving for over 250 ms shows that the link is slow and the gateway alive. Each further part of it renews the 6 s
of all calls at that gateway, and keeps them there. An upload gets a second more for each 16 KB, up to 30 s. Neither extends a call's patience.
A `request` with a body of over 2 MiB stays at a silent gateway for at least 6 s.

## How calls travel

With `Auto`, watches and the first calls go by HTTP/2. Watches have connections of their own, as many as their streams need. After 16 calls to a gateway the client opens a WebSocket to it in the
background, and calls then move there, where small ones cost both ends less. If the socket cannot open, calls stay on
HTTP/2. It closes after 5 to 10 s with no call. With `WebSocket` too, a call or watch goes by HTTP if it is over 256 KiB, names a birth
site, or has a key with anything but visible ASCII.

A gateway that lacks HTTP/2, such as a proxy with its default settings, is called by HTTP/1.1, and asked again a minute later. Without TLS,
finding that out adds a round trip to each new connection.

## Memory

The client reuses its idempotency keys, so an object keeps only as many records for it as it had writes in flight at once.
The session remembers an object's version for 3 to 6 s, after which every snapshot holds it. Past 262,144 objects in
3 s, snapshot reads of the ones that did not fit go to the owner. A watched object's version is kept for as long as it is watched, and once
the session has forgotten any version, a new watch begins with a snapshot read.

## The TypeScript client

- **It comes back.** Later calls stay with the gateway that it moved to. Once nothing has failed for 10 s, a call makes it
  ask the nearer ones, up to 16, for their health, and the calls after that go by the nearest healthy one. Open watches stay where they are.
- **It leaves a frozen site quickly.** Calls move from a silent gateway
  as the Rust client's do, and watches follow them. The least usual silence is 20 ms here, so a busy client
  leaves in 60 ms. Calls come back if the gateway answers its probe within 2 s. In a client that makes no
  calls, watches leave after 9 s of silence.
- **Reads never go backwards.** One `Roost` is one session. It remembers the highest version that it
  has seen of its last 100,000 objects, and once it has forgotten any, it reads unknown ones from
  their owners. A watch too yields nothing older than that. If the client's own calls keep ahead of a watch for 250 ms,
  the watch reads from the owner.

| `onStatus` is told | When |
|---|---|
| `"current"` | The first answer has come, or a stall is over. That is told even if the object has not changed |
| `"stalled"` | The node says so, or the socket breaks |
| | The socket's ping, sent every 3 s, has had no answer for 2 s |
| | The watch has no socket, and its last read took 3 s or was sent 5 s ago |
| | For 3 s it has had no first answer, or only answers that are behind its session |
| | Its last proof is 5 s old, as on a machine that has slept. That is checked every 100 ms, and before each answer is yielded |

## How calls travel

In a browser, calls go by `fetch`. In Node they start that way, and after 16 calls to one gateway with one token
they move to a WebSocket, where a small call takes far less CPU. The promises are the same on both.

- No call waits for the socket. If it cannot open, as behind some proxies, calls stay on HTTP.
- Retries, deletions, calls with a `birthSite` and calls of over 256 KiB go by HTTP.
- A token that changes with every call keeps calls on HTTP, and gives each watch a socket of its own, so have a `token` function reuse each one.
- The socket closes after 4 s of silence, and never keeps the process alive.

## Slow handlers

A turn runs on a thread that many objects share, and should take microseconds. If one runs for 20 to 40 ms, another thread
takes its place, so that leases are kept and other objects are served. If the method does so again within 5,000 of its turns, they run on up to four threads of their own,
until none has been slow for a second. The wait for a core does not count, so neither a busy machine nor one pause sets a quick method aside. Metrics and the log name the method.

| What | Limit | Past it |
|---|---|---|
| A call waits for one of those threads. Callers take turns | 2 s, or 0.4 s while others are refused | 429, or 503 if all four hang. The call has not run |
| A timer, a message or a callback waits for one | None | Its object's calls wait behind it |
| A call's turn runs | 8 s | It is *abandoned*: it changes nothing, and its object goes on |
| The turn of a timer, a message or a callback runs | None | Its object's calls wait behind it, or are refused. After 8 s it is reported as stuck |

## What a crash costs

| Crash | The node |
|---|---|
| A stack overflow or an abort of any kind | Serves on without that thread for 5 s, and 5 s more for each neighbour that crashed just before it. It then hands over its shards, and restarts once they can spare it or none of them serves |
| The same, if the node then stands still, as on a lock that the thread held | Restarts after 0.5 s, or after 5 s if it had time to tell its peers, and its shards fail over |
| A bad address or instruction, or `exit()` | Restarts at once, since its memory cannot be trusted |

## Reserves and overdrafts

So that a few greedy callers shut nobody out, those who hold little may go past a full share, until the node holds 320 MiB:

- A tenant that holds up to 16 MiB.
- With no token, a connection that holds up to 1 MiB, or an address or IPv6 /64 that holds up to 4 MiB, or either with a single answer. Each of the two adds 16 MiB to such callers' share for answers. Behind a proxy, all have the proxy's address.

Beside its own share, a caller may have one answer that is larger than that share. Each connection has room of its own for one answer of `/metrics`.

A request or a read's answer that does not fit gets 429 `overloaded`. A write's answer is sent all the same, as an *overdraft*. Until it is taken,
that caller may get 429 for each new write, before it applies. If writes in flight together take one caller past twice its own share, it gets
429 with the outcome `unknown` for the rest of them, and a repeat under the same key fetches the answer. So does anyone once overdrafts reach 192 MiB for
a tenant's users, 320 MiB for a tenant or 384 MiB for the node.

Among callers with no token, an overdraft stops only the writes of its own connection. An address's writes are refused once its overdrafts reach 16 MiB, and those of all such callers at 32 MiB.
