# Threads and links, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Threads

A node's threads are fixed when it starts, by the cores that the process may use. `taskset`, `CPUAffinity=` and a container's quota all count.

| Cores | 1 | 2 | 3 | 4 | 5 | 6 or 7 | 8 | 16 or more |
|---|---|---|---|---|---|---|---|---|
| Client threads, one for two cores | 0 | 1 | 1 | 2 | 2 | 3 | 4 | 8 |
| Shard threads | 0 | 0 | 1 | 1 | 2 | 2 | 4 | 4 |

- **Client threads** own clients' connections: TLS, HTTP, tokens, JSON and the node's snapshot reads, also those of other gateways. A connection is on one thread at a time. A heavy one moves from a busy thread to the idlest. While there is little to do, heavy ones gather on as few threads as stay under half busy, and they part within 2 ms of a rush.
- **Shard threads** lead shards. They queue calls, run handlers, make log entries and count acknowledgements. They also apply the entries of shards that the node follows. Any of them may step any shard, and another is woken only if work would wait. So one does for a quiet node, and a busy shard has one to itself.
- The **driver** is the main event loop. It routes calls, follows other nodes' shards, and does the work of any kind of thread that the node lacks. It alone makes packets and starts syncs, so all shards share each packet and each sync.
- The **copies thread** keeps the node's snapshot copies current, and feeds other nodes'. A node has one if it has any client or shard thread.
- Such a node also has a thread for far links, and with eight cores or more, one that takes a full driver's near links.
- **Handshake threads** make clients' TLS handshakes, at a lower priority. So a crowd that connects at once does not delay those who are connected.

Other threads write checkpoints, run watches, effects and edge handlers, and look out for handlers that hang.

In each round, the driver reads its links and its inbox, hands the shard threads their calls, starts any sync and gives any answers. Unless it rests, it then ends the batch with one write to each peer.
Of a shard's acknowledgements, only the one that completes a quorum wakes a shard thread.
It reads links ahead of clients, so overload cannot cost a lease, though a single round of over 200 ms can.

If nodes share a machine, give each its own cores, or tell it its share with `roost node --cores N`, as `roost dev` does.
`[threads]` in `node.toml` overrides both.

## Cadence

Most of what a batch costs does not depend on its size. So a busy node rests for a fraction of a millisecond between batches, which makes them fewer and larger.
Only packets wait: the node still takes calls, hands them to shard threads, starts syncs and gives answers. A rest ends with a sync if that ends at about the same time, so that its reports leave at once. A quiet node never waits.

## Links

A link is one TCP connection with mutual TLS 1.3. It is opened when needed, and closed after five idle minutes. Routing says what is sent on it.
The handshake refuses a peer that:

- has no certificate of this cluster, or was removed or declared lost;
- does not speak the wire version that is in force;
- runs a class at a schema version more than one away from ours.

Each link has three bounded queues, in order of priority: heartbeats and votes; entries, calls and replies; and bulk copies. A message that finds its queue full is dropped, and the core sends it again.
Near links together queue at most 128 MiB and so do far ones, and a frame is at most 64 MiB.
A frame of 128 KiB or more crosses in parts, which a higher priority can pass. So a heartbeat waits behind about half a MiB at most, beyond what is in the network.

A connection whose bytes go unacknowledged for a few seconds is dropped and dialled again, with backoff. So a link comes back soon after a partition heals, however long that lasted.

## Near and far

A link is **far** if its sites are 10 ms apart or more, and neither is among the other's four nearest. So no quick write, commit or detour takes one.

Far links have their own thread, which does their sockets, TLS and encoding, and every handshake. While it is busy it goes round once a millisecond, and the simulator delays far packets in the same way.
The driver takes what it has read after all near input, a few messages at a time, and all that has waited 4 ms. If the driver is 20 ms behind, the thread stops reading, so the excess waits with its senders.

The driver serves near links itself, which costs no hand-off. Once it is 90% busy it lends them to another thread, and it takes them back when one thread would do for both. No connection is closed for that.

## Names

A node's name is looked up for each dial, so a new address needs no restart. A lookup that hangs delays nothing else. If one fails or is slow, the name's last answer is used, which is safe because a certificate proves who the peer is.
Clients keep such an answer for a minute. A node that has just started has none, and waits for DNS or for its peer to dial it.

If a name has several addresses, they are tried in overlap, and the first to answer is used.

## Emulation

Under `roost dev` and on a test bed, each message takes half of the topology's round trip. Within one machine, the receiver holds it until its time. Between machines, the sender adds whatever the real round trip lacks.

`roost fault` sends each node `PUT /v1/admin/faults`:

```json
{"partition": {"from": ["nyc1"], "to": ["lon1"], "one_way": false}, "slow": {"links": [["nyc1", "nyc2"]], "rtt_ms": 200},
 "noise": {"jitter_ms": 0.15, "loss": 0.001}, "clocks": {"nyc1": -3600000}}
```

A part that is left out stays as it is, and empty lists clear it. `clocks` shifts the wall clocks of the nodes that it
names, by milliseconds, and 0 corrects one. A change also applies to messages
that their sender still holds. A partition drops messages silently, and affects no client. Nodes keep the faults
across a restart, and one that was down or paused for a change learns it from the first peer that it meets.

## Limits

- Exports read their pages on threads that serve requests, and so do snapshot copies on a node with one core, so a slow disk holds those up.

- At 50,000 requests/s on five cores, single seconds around a checkpoint have a p99 of 30 to 60 ms.
