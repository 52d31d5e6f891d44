# Threads and links, as tuned at `193d4183`

These details left the manual when it was [shortened](../short-manual.md). The code has the present values.

## Threads

A node's threads are fixed when it starts, by the cores that the process may use. `taskset`, `CPUAffinity=` and a container's quota all count.

| Cores | 1 | 2 | 3 | 4 | 5 | 6 or 7 | 8 | 16 or more |
|---|---|---|---|---|---|---|---|---|
| Client threads, one for two cores | 0 | 1 | 1 | 2 | 2 | 3 | 4 | 8 |
| Shard threads | 0 | 0 | 1 | 1 | 2 | 2 | 4 | 4 |

**Client threads** own clients' connections: sockets, TLS, HTTP, tokens, JSON and most snapshot reads. Connections that open together are spread evenly, others go to the thread that has the fewest, and each stays there.
A thread stops reading while 1,024 of its requests wait for the driver.

**Shard threads** lead shards. They queue calls, run handlers, make log entries and count acknowledgements. Between those steps they apply the entries of the shards that the node follows. One that a slow handler holds up is replaced.

The **driver** routes calls, follows the shards that other nodes lead, and does the work of any kind of thread that the node lacks. It alone writes to peers and starts syncs, so all shards share each packet and each sync. It works in rounds:

1. Read every link that has data, and take the requests, disk events and shard threads' reports that are waiting. A node with shard threads starts a sync and gives the answers that are ready at once.
2. Hand each shard thread its calls. To wake a thread costs as much as a few calls, so if the round has six or fewer, the driver runs them itself.
3. End the batch: one write to each peer, and one sync.

Links are read in every round, ahead of clients, so overload cannot cost a lease. A node whose rounds grow long asks for longer promises. A single round of over 200 ms, with none before it, can still cost a short one.

If nodes share a machine, give each its own cores, or tell it its share with `roost node --cores N`, as `roost dev` does.
`[threads]` in `node.toml` overrides both.

**Handshake threads** accept connections and make their TLS handshakes, at a lower priority. A node that serves HTTPS has one for every two cores, from one to eight.
They sign for one client at a time, in the order that clients came, and a client thread then takes in three new connections between two looks at its sockets.
So when a crowd connects at once, the crowd waits, and those who are connected do not.

Other threads only sync the log, write checkpoints, read the rows for copies of shards, look names up, run effects and
edge handlers, and watch for a handler that hangs.

## Cadence

Most of what a batch costs does not depend on its size, so a busy node makes fewer and larger ones. A quiet node never waits.

| | |
|---|---|
| A node is **busy** | Once it sends over 6,250 packets a second, after a burst of 40 |
| A busy node **rests** | Until the last batch and the rest have together taken 160 µs for each of its packets, or 0.64 ms, or 0.44 ms if the node has shard threads. Meanwhile it still reads its links, starts syncs, relays and gives answers |
| A batch **stays open** | While each round brings more requests, for 3 ms less three round trips to the second-nearest site. Reads are answered meanwhile |

So a node sends about 6,250 packets a second at most, or 9,000 with shard threads, unless it has many peers.

## Links

A link is one TCP connection with mutual TLS 1.3, opened by whichever end first has something to say
and closed after five idle minutes. What is sent on it, and the way round a slow one, is in routing.
The handshake refuses a peer that:

- has no certificate of this cluster, or was removed or declared lost;
- does not speak the wire version that is in force;
- runs a class at a schema version more than one away from ours.

| Queue | Carries | Bound for each link |
|---|---|---|
| Lease | Heartbeats and votes | 4 MiB |
| Request | Log entries, calls and replies | 32 MiB |
| Bulk | Copies for moves and catch-up, and calls and replies over 512 KiB | 16 MiB |

A queue is sent only when those above it are empty. A message that finds its queue full is dropped, and
the core sends it again. All links together queue at most 256 MiB, and a frame is at most 64 MiB.

A connection whose bytes go unacknowledged for 2 s is dropped and dialled again, so that a link comes
back soon after a partition heals, however long that lasted. A connection whose handshake was slow
gets up to 15 s, since its path is congested rather than cut.

| The link failed by | Wait before dialling again |
|---|---|
| A refusal or a reset, or in any way if a lease depends on the link | 10 ms, doubling to 400 ms |
| A timeout | 0.5 s, doubling to 4 s, and at most 40 such links a second for the node |

A dial on which a lease depends sends a fresh SYN every 250 ms. When a peer that had timed out is reached again, every link that waits is
dialled at once, which happens at most every 4 s. After a cut of under 2 s the connections are still open, and wait for TCP's next retransmission.

## Names

A node's name is looked up for each dial, so a new address is found with no restart. Each name has at most one lookup under way, on a thread of its own,
so one that gets no answer delays nothing else. If a lookup fails or takes over 200 ms, the name's last answer is used, even one that came too late for its own dial.

If a name has several addresses, the first to answer is used. Each has 250 ms to itself before the next is tried beside it, or less if that is needed to try all
within a second, and IPv6 and IPv4 take turns. So a silent address, or a silent family, only delays a dial. Nodes, the `roost` command, the Rust client and Larkspur all dial so.
A peer's address that accepts and then says nothing has a second before the others are tried.

| Who asks | Keeps an answer for |
|---|---|
| A node, of its peers | As long as it runs. A peer's certificate proves who it is, so an old address does no harm |
| The `roost` command, the Rust client, and Larkspur of its payment server | A minute |

A node has no answer for a peer that it has not dialled since it started, and waits for DNS or for that peer to dial it.
The command gives a name 12 s, and then its node the usual time to answer.
Lookups that your own effects make through Tokio share 16 threads with their other blocking work. Routes have 16 more.
