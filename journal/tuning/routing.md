# Routing, as tuned at `193d4183`

These details left the manual when it was [shortened](../short-manual.md). The code has the present values.

## Finding an object

A gateway tries these in order.

| Source | Covers | Cost |
|---|---|---|
| Its cache | The last 114,000 to 228,000 objects that it asked for | A hash lookup |
| Its hints | Objects within 10 ms, and those that it holds for its region | A search in memory |
| Its replicas, the registrar's first | Objects of the shards that it is a member of, and all that those register | Up to six reads of the store |
| The object's holder in its region, which passes the request on | Objects that are not at their registrars | The way through the holder |
| The registrar, which passes the request on | Every object | The way through the registrar |

It asks nobody and waits for nobody. A first request for a nearby object goes straight to its owner. Any other
goes by its holder, which sends it to the registrar if it has no hint. The holder is left out unless it is
10 ms nearer than the registrar. An id that names the gateway's own site goes straight to its registrar.

While a plain id's registrar has no leader, the request goes by the nearest holder that answers, in any region. So only
a request for an object that is in the lost shard, does not exist yet or names the lost site waits for that election.

A request that has waited 500 ms for a lost shard makes its gateway **recheck** the object: it asks the registrar and the two nearest holders, and the request follows
any owner that answers. So an object that has left a region is reached while that is down, even if its registrar is there. A gateway rechecks 850 objects a second at most,
and none while its network is full.

A shard that an object has left passes the request on, four times at most, and the owner's reply
corrects the cache. After four wrong hints in a row the gateway pauses before each further try,
from 10 ms up to 160 ms.

### Hints

Each shard keeps a **list** of the objects that it has and does not register. So an object with a minted id that stays in its
site costs nothing. Any other has a hint at each of its neighbours, and at one holder in each region. A hint is 42 bits of the id's hash
and a shard's number, so it carries nothing of a confined object's data.

| | From its neighbours | From all other shards |
|---|---|---|
| News of an arrival | A *bulletin*. A node sends one every 5 ms at most, to its neighbours in turn | Within about 1 s, on the packets of the snapshot streams if there are any |
| A fetch of the list, at its start and about every ten minutes | At once | 80 pages a second at most, and none while its network is full |

News also drops the object from the cache. A fetch mends whatever was missed, and a hint that it does not confirm expires. An owner that
gets a request by way of another shard tells that region again. So a lost hint slows a region's requests for that object for about a second, and
an object of release 0.1.0 is listed at its first such request.

A hint takes 9 bytes, and a node keeps 8.4 million at most, in 64 MiB. Far objects may take 7.3 million of them, and the rest are found
through their registrars. `roost_directory_hints` counts them.

| Listed objects | In each region | At each of 8 holders | In a region of one node |
|---|---|---|---|
| 8 million | 69 MB | 9 MB | Full, with 92% of them |
| 80 million | 690 MB | Full, with 73% of them. With two nodes a site, 43 MB and all | Full, with 9% |

## Lanes

A node reaches the nodes within 7 ms directly. Further off it is linked only to its counterparts, the
nodes at the same position in other sites. A request for another lane goes to the sibling in that
lane and crosses from there, and the reply comes back the same way. A request for a holder does so even if that is near, since
only that sibling can tell a registrar that the site is fit to take a new object. If that sibling is dead, the
request crosses first and changes lane in the owner's site. A reply that may have been lost with a
dead forwarder is sent again the other way. No message makes more than eight hops.

## Distance

The distance between two sites is the round trip of their best path: their own link, or the way through one other
site if that saves a quarter and 0.5 ms. Calls and replication take this **planned path** from the first packet.
Members, successors and owners are chosen by the same distances, and "nearest" in these pages means this.

The links' round trips start as the topology file's. In production each is measured every ten minutes, and one that is out by
a quarter and 0.5 ms is corrected for the whole cluster. Until then, a link that is slower than expected is bypassed as below.

## Slow and cut links

Everything that a node has for one peer leaves as one numbered packet, with replication beside it. The peer acknowledges
it on a packet that it sends anyway, or alone after 3 ms (30 ms on a long link). Replies to a peer that was just heard need
no acknowledgement. Nor do heartbeats, votes and copies on a direct link, unless the peer has not been heard for 700 ms.

Each link has one next hop. Only a **race** changes it: a packet leaves by two paths at once, and the peer says which copy
came first. The planned path wins if it is within 0.25 ms and an eighth of its round trip. Each direction is judged by itself.

| What happens | What the link does |
|---|---|
| An acknowledgement is overdue | **Hedges**: sends what is unacknowledged by the shortest other path, and races all that follows until the peer answers. The peer races the way back. |
| That is overdue too | Tries the next path, six in all. |
| It is off its planned path, or its round trips are all late | **Probes**: races one packet in 16, or on a quiet link one every 10 to 500 ms, against a path that should be quicker. A link of up to 20 ms that is on a detour races one at least every 30 ms, if it has any to send. |
| Nothing comes for 10 ms while a reply is awaited, on a link of up to 20 ms | Sends an empty packet, to see whether it is acknowledged. |
| Its relay is drained or falls silent | Takes the shortest other path at once. |
| An acknowledgement from a nearby peer is 15 ms late by every path | Prefers other nodes, where any would do. |
| Nothing is acknowledged for 300 ms plus two round trips, or the connection breaks | Counts the peer as silent, and probes it directly and through every other site in turn: one by distance, then one from the next region. |
| The peer has restarted | It refuses what was meant for its last start, and says so. Those requests, replies and questions then go again at once. |

A relay passes a packet on by its own next hop, so a path has two relays at most. Entries, votes and copies all follow the link's path. Two nodes of one site hedge nothing, but find a relay once their link is silent.

A **long detour** adds over 40 ms. Shards take it only once the link has needed it for 1.5 s, so that a leader which is cut from its metro loses its lease
to a member that can do better. A member that only a long detour reaches is handed the lead only by a drain, and one that needs such detours for a quorum stands last.

"Overdue" is the path's round trip and an eighth more, plus the wait above, plus twice the link's
worst recent lateness, plus 0.75 ms. The far end drops repeats, so an owner never sees a
second copy. The request that first meets a slow link pays this wait. On a long link it pays most of
the delay, and only later requests gain. A node's first packets to a peer are not hedged.

A link of up to 20 ms that has taken a detour holds a **trial**: a probe by its planned path gets a head start of 20 ms. If that still loses, the
link is slow, and the node tells the sites within 10 ms, every 400 ms until it heals or has been unused for 30 s. All of them allow for it when they
choose the followers that answer a gateway, and who leads.

A busy machine or a full network makes every link look slow, and detours would make that worse. So:

- Each node measures its **backlog**, the least lateness among the last six sites that it heard from,
  and every packet carries it. Both ends of a link allow twice the backlog, up to 500 ms, before they
  count it overdue, slow or silent. Above 20 ms of backlog they do not hedge.
- Hedges, probes and reports of slow links share a budget: 2 for every 100 packets, plus 10 a second, and 12 at once. Only probes of the planned
  path are free, since they end a detour.
- Probes of silent and draining peers have a pace of their own: 20 a second, or 4 while the network is full. The peers take turns.
- A healthy link is never probed, nor an unused one. A lost peer is probed for 30 s after a call or a shard last needed it, so that its connection is open
  again before it leads. So is a link that was reported slow.

`roost top` shows the links that are slow, detoured or silent. The metrics are
`roost_hedges_total`, `roost_probes_total`, `roost_relayed_total` and `roost_retries_total`.

## When an owner is lost

1. An answer is 150 ms late, or the link falls silent. The gateway asks the shard's likely members who leads.
2. Once the link is silent, requests for that shard wait at the gateway, unsent.
3. The members remember the question, and the winner of the election answers it at once.
4. The waiting requests leave, oldest first, and those that were never answered are tried again.

A gateway sends up to 16,000 of them a second, and fewer as their answers slow down, so that they do
not crowd out the successors' own objects. New requests go ahead of them. However slow the answers, all
have left within 750 ms.

The search costs a few small messages for each shard, however many requests and objects wait. After
48 searches a node asks all members for five shards a second, and one member at a time for the rest.
When a silent peer is heard again, as after a cut, every search asks again at once.
Records between shards start the same search, so moves and messages resume with no client traffic.

The likely members are the five nearest the shard's anchor, and its founders. A confinement can put the members elsewhere, so any other leader announces itself
to those every 2 s, and they pass the question on. If they are all down, the search widens to 16 sites in 8 s, and then tries eight others every 1.6 s.

## When a node is drained

Once a drained node leads nothing, it tells its peers who leads instead and that they should send nothing through
it. It passes on what still comes, and `roost drain` returns when nothing has for 400 ms, or after
2 s. Its next start ends this, and so does a `roost drain` that fails.

## Messages between objects

A message, a reply or an acknowledgement waits in its sender's shard until some shard answers that the receiver is there, or would be born there. Only that shard
gets it. So it is stored by no shard on the way, and an outage holds it up only if its receiver was there when it was sent.

The sender asks where it last heard of the receiver, and follows pointers. With no answer it asks the registrar too, and then searches the sites, nearest first.
A question carries the receiver's name and nothing of the message. Each batch costs one such round trip, unless its receiver is in the same shard.
A shard that is silent is tried twice a second, and mail for it resumes once it answers. Receivers that the nearest 48 sites do not have are asked of every shard, in batches and as background work. That is repeated after 10 s, and 0.1 s more for each such receiver.

## Overload

**Whoever has a queue sheds by its delay:** once every request has waited over 100 ms for 500 ms, it refuses those
that have, until none has for 1 s. **Whoever is refused holds back:** it sends 1.1 requests for each that is accepted, plus 200 a second,
and refuses the rest itself, until it has had no refusal for 1 s. Every refusal is a 429.

| Queue | Too much comes from | Code | Who holds back |
|---|---|---|---|
| A connection's unparsed bytes | One client or proxy | `gateway_busy` | The Rust client |
| The run queue of a node's thread | All its clients | `gateway_busy` | The Rust client |
| The calls that a gateway holds for a shard | All the shard's callers | `overloaded` | Each gateway, by its window |
| One caller's requests at an object | That caller | `overloaded` | Each gateway, for that caller and object |
| The requests of callers whom an object has yet to serve | All its callers | `overloaded` | Each gateway, for that object |

A node parses 16 KiB of a connection and then lets all other waiting work run. It reads up to 4 MiB ahead, and 64 MiB in all, to see how
long the rest waits. It still serves one late call in eight, so that no flood leaves it time only for refusals.

`Retry-After` gives each call that a late thread refuses or sheds a time of its own, from 1 to 60 s ahead. They return at a quarter of the rate at which
the node was serving, so a surge does not come back as retries. But a refusal takes time too: at three times its capacity, from clients that never hold back, a node
answers about two thirds of it. That is a known issue. Limit the rate of such clients at a proxy.

### Windows

A refusal costs an owner time that it needs for answers, so a full owner keeps its excess at the gateways.

1. A shard is **behind** once it has not run out of work for 50 ms, for want of its thread or of room in its log. A slow handler or a move does not cause that.
2. It says so, every 50 ms, to each gateway whose calls wait over 25 ms. So does a node whose batches have been over 8 ms long with calls for 50 ms.
3. That gateway then has a **window** of calls in flight to the shard: the rate at which they are answered, times their latency with a queue of 50 ms.
   So all windows add up to that queue and about one call each, however many and far the gateways are.
4. It **holds** the rest. Objects take turns, and so do each object's flows. Calls to objects with none held go at once, into a quarter of the places, so they pass a hot neighbour.
5. The window goes 400 ms after the shard last said so, or when the shard has a new leader, unless held calls were late then.

Held calls are shed by their delay like any queue, so a pause or a burst only delays them. For 3 s after a failover they may wait 1 s, so a call with less time left is refused at once. `roost_held_total` counts them. Shards say nothing until `finish-upgrade`.

A try that is only late is repeated after 500 ms, but not while its shard has a window or its object is refusing. A gateway may so repeat 256 tries for a shard, and earns 50 a
second and four for each repeat that is answered. Tries that are known to be lost, as in a failover, need no such budget.

### Fair shares

Once a request has waited 5 ms for its object, the object's time is shared equally among *flows*, whatever their calls cost. Each user is a
flow. A server token speaks for many users, so it has a flow for each method that it reads, and one for all its writes. A flow's requests
keep their order. Messages and callbacks go first, but once a call has waited 20 ms, calls get as much of the object's time as they do. An object with too many messages slows their senders.

Other flows' turns go ahead of a read that runs on a thread of its own, for up to four such reads on an object. Nothing goes
ahead of a running write, so others wait for one turn of a slow writer, but not for its whole queue.

### Bounds

| Limit | Code |
|---|---|
| A request waits 1 s for its object, or 3 s with the time behind the object's timers | `overloaded` |
| 16 MiB of small requests wait in a shard, and 16 MiB of *large* ones, with over 4 KiB of arguments. Of each, one flow of one tenant may have half, and one object three quarters | `overloaded` |
| A snapshot read waits 1 s for its turn. Once one has waited 5 ms, callers take turns, and so do each caller's objects | `overloaded` |
| Too many calls are in progress at a node | `gateway_busy` |
| 64 MiB of small requests in progress at a node, each counted as its arguments plus 1 KiB, and 128 MiB of large ones, shared as in a shard | `overloaded` |
| 48 MiB of either kind, for a request that would be held. Beyond 32 MiB, none is held for over 100 ms | `overloaded` |
| 32 MiB of either kind, for a request whose shard has no leader | 503 `unavailable` at once, so that one lost shard cannot fill the gateway |

### A full network

A full network queues below the links' priorities, so heartbeats wait there too. A node
keeps that queue short by sending fewer and larger packets. It refuses and drops nothing for this.

| | |
|---|---|
| The node is **congested** | Round trips to the last four to six sites, ended or not, have all been over 20 ms late, for 50 ms, not counting up to 50 ms for the node's own rounds. Their median is taken for the queue, which halves in 500 ms, until it is under 20 ms. |
| Each packet to a peer starts a **pause** | Three times the queue beyond 20 ms, and 750 ms at most. All that is for the peer leaves in one packet when it ends. The peer is told, and waits that much longer before it counts the node as silent. |
| Replication, heartbeats, votes and detours | End a pause after 100 ms. |
| A delay that never lets up, as with a wrong topology | Comes to count as normal, by 5 ms each second and up to 200 ms. |

If leases are lost all the same, elections hold back until the queue has drained. That load can cost them is a known issue.
`cargo run --profile sim -p roost-sim --example full_network` shows both.
