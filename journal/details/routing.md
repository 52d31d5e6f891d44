# Routing, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Finding an object

A gateway never waits for a lookup. It sends the request by the first of these that knows a way:

1. Its cache of the objects that it has called.
2. Its hints.
3. Its own replicas.
4. The object's holder in its region, if that is much nearer than the registrar.
5. The registrar, which knows every id of its slots.

A shard that an object has left passes the request on, and the owner's reply corrects the cache. While a registrar or the expected shard is down, the gateway looks in all its replicas and asks holders too, so an object that has left a lost region can still be reached.

### Hints

Each shard tells its neighbours, and one holder in each region, which objects it has but does not register. A **hint** is 42 bits of the id's hash and a shard's number, so it carries nothing of a confined object's data.
A node keeps 8.4 million at most, in 64 MiB, and finds other objects through their registrars.

## Lanes

A node reaches nearby nodes directly. Further off, it is linked only to the nodes in its own **lane**, which have the same position in their sites.
A request for another lane goes to the sibling in that lane, and crosses from there. If that sibling is dead, it crosses first.

## Distance

The distance between two sites is the round trip of their best path: their own link, or the way through one other site if that is clearly quicker. Members, successors and owners are chosen by it.
Round trips start as the topology file's. In production they are measured every ten minutes, and corrected for the whole cluster.

## Slow and cut links

All that a node has for one peer leaves as one numbered packet, which the peer acknowledges. A link changes its path only by a **race**: a packet leaves by two paths at once, and the peer says which copy came first and drops the other.

- When an acknowledgement is overdue, the link **hedges**: it sends what is unacknowledged by the shortest other path. Only the first requests pay that wait.
- While it is on a detour, it now and then races a **probe** on a path that should be quicker. A healthy or unused link is never probed.
- When nothing is acknowledged for long, the peer counts as silent, and is probed through every other site in turn. The peer that answered last gets up to half of those probes.
- Nodes tell their neighbours of slow links, which affects who leads.

A path has two relays at most. Replication is slow to take a long detour, so that a leader which is cut from its metro loses its lease to a member that can do better.

A busy machine or a full network makes every link look slow, and detours would make that worse. So a node discounts the delay that all its links share, and hedges and probes have a budget of about 2% of its packets.

## When an owner is lost

1. An answer is late, or the link falls silent. The gateway asks the shard's likely members who leads.
2. Once the link is silent, requests for that shard wait at the gateway, unsent.
3. The members remember the question, and the winner of the election answers it at once.
4. The waiting requests leave, oldest first, through a small window, so that they do not swamp the new leader.

That costs a few small messages for each shard, however many requests wait. A drained node avoids it, by telling its peers who leads instead.

Clients may call a lost metro for hours, so a shard that has had no leader for 2 s cannot use up what other shards need:

| Shared | Rule |
|---|---|
| Searches for leaders | Each asks all the shard's likely members, unless all are silent or the network is full. They take turns to ask further nodes. |
| Checks that an object really is in the lost shard | Each request that waits gets one, and shares a limit only for more. |
| The gateway's room for requests that wait | Once half is taken, such a shard's requests get 503 a second after their check. |
| Its room for messages between shards | Such shards get half. |

## What the client is told

A gateway responds within 5 s. It counts a try of a write as *open* until it hears that this try was not applied.

| Situation | Status | `outcome` |
|---|---|---|
| No owner answered, and no try is open | 503 | `not_applied` |
| No owner answered, and a try is open | 503 | `unknown` |
| Shed by the gateway or the owner | 429 | `not_applied` |
| Any of these, for a write with an idempotency key | the same | `unknown`, since the key may have been sent before |

All tries of a write without a key carry one attempt id, so at most one is applied. A refusal is
passed on only if no other try is open, or if the owner has recorded it against that id.

## Messages between objects

A channel's record cannot be taken back. So a message waits in its sender's shard until some shard answers that the receiver is there, or would be born there.
No other shard stores it, and an outage holds it up only if its receiver was there when it was sent.

The sender asks where it last heard of the receiver, then the registrar, and then all sites, nearest first. Each batch costs one such round trip, unless its receiver is in the same shard.
The shard that answers first has a quorum confirm that it still leads, unless both shards were founded on the same sites.

A call that a callback answers is recorded under its key or attempt id with a placeholder for its result, so no repeat runs it.
A *promise* row of the object, named by the callback's lineage, says which record the callback's turn must fill in. Tries wait in the owner's memory, and their gateway repeats them if that is lost.

## Feeding snapshot copies

A leader sends each region one batch of changes to all the objects that it copies there. One node of the region, the **distributor**, gives each holder its part. Batches of 1 KiB or more go straight to their holder instead.
A batch has each row once, however often it has changed. A change that someone waits for is sent at once.

Each batch carries one **proof** for all of a holder's copies from that shard. The holder sends its monotonic time, and the leader echoes it, advanced by a little less than has passed, only while it holds its lease.
The copies may answer until 1.75 s after that time. The proof also has a digest of the versions that the holder should have, so one that has missed a change ignores it and asks for the difference.
Both ends keep that digest as a running sum, so neither visits an object that has not changed.

The **keeper** does the work of both ends, and drivers pass its batches on unread. The driver lends it to its thread for one job at a time, with its mail, the time and the leases.
A job runs as of that time, so a late one only makes proofs that end sooner. If the node has ceased to lead a shard meanwhile, the job's batches for that shard are dropped.

## Events and presence

A node listens to a topic by an owner read of its method, which it repeats. The owner keeps such nodes, and the events that wait to be durable, only in memory.
It sends each node batches of them, and an empty one when the object or the shard leaves it. The node shows its last second of events as a watch's answer.

Presence is rows and timers of the object, which one hidden method of the SDK changes. A gateway holds all its visitors to an object by one lease.
Each renewal gives the version since which that has stood. If it is a later one, the object has forgotten the visitors, and the gateway enters them again.

## Overload

Every refusal is a 429. Nothing is refused for delay until a queue *stands*: all its calls have waited over 100 ms for half a second. So a burst or a pause only delays calls.
From then on a gateway refuses each call that has waited for longer than its **rank** allows. The rank follows from the method's priority and from the caller:

| Rank | May wait, in ms |
|---|---|
| A high priority, from a caller who is under way | 400 |
| A high priority | 200 |
| A caller who is under way: the gateway has served a write of theirs within 10 minutes | 40 |
| Anyone else | 20 |
| A low priority, and a user's or visitor's calls beyond 16 in a second | 10 |

No rank starves: each has a small share whatever its wait.

### The door

A gateway judges a call by its head, before it reads the body.

- It answers `gateway_busy` if the call waited too long in its connection's unparsed bytes, or for its thread. It then names a calm neighbour, if it knows one. Roost's clients go there, and the Rust client also sends little more of that method than is being accepted.
- It answers `overloaded` if many calls like this one have just been shed further in. It lets in little more of them than are being served.

`Retry-After` is at most a second more than a quarter of the time that the surge has lasted, and 10 s. Ranks above new arrivals get 1 s. A connection with over 16 other calls refused in a second has them spread over up to 60 s, or they would bring the surge back.
A refusal takes time too: over HTTP/1.1 about an eighth of a write. So limit at a proxy a crowd that may be several times the capacity.

### Windows

A refusal costs an owner time that it needs for answers, so a shard that is behind says so to its gateways. Each then limits its calls in flight to a **window**, sized so that all windows together make a short queue at the shard. A calm shard limits nobody.
The gateway holds the rest, and sends them by rank. There a call of a high priority may wait 700 ms. Within a rank objects take turns, and calls to a quiet object pass a hot neighbour.

An object with a slow handler closes no window. It sheds what has waited 100 ms in a standing queue, for each flow, and calls of a high priority only after 1 s.

### Fair shares

A busy object's time is shared equally among *flows*, whatever their calls cost. Each user is a flow. A server speaks for many users, so it has a flow for each method that it reads, and one for all its writes.
Messages and callbacks go first, but calls that have waited get as much time as they do.

### Bounds

A request waits 1 s for its object, or 3 s if it is behind timers that are due. Waiting requests are also bounded in bytes, apart for small and large ones: 32 MiB in all at a shard, and 192 MiB at a gateway.
One flow may have half of either kind, and one object three quarters. Requests for leaderless shards have a lower bound, so that one lost shard cannot fill a gateway.

### A full network

A full network delays heartbeats too. When all its round trips are late, a node sends fewer and larger packets, and drops nothing. If leases are lost all the same, elections back off until the queue has drained.

## Other limits

- A node that takes over a flooded shard while it is a busy gateway can refuse 2 to 7% of the calls to its own objects.
