# Finding objects and leaders without a flood

When a site dies, hundreds of gateways have requests for 35,000 objects that nobody answers for most of a
second. If each request retried by itself, the successors would be elected into a flood.

## One search for each shard

Silence is noticed by a link, and a leader is sought for a shard. Requests wait unsent, which also lets
the gateway say `not_applied` of them. I considered polling the members, but 960 gateways asking about 16
shards ten times a second is a flood of its own, and up to 100 ms late. So the members remember who asked,
and the winner answers at once.

In the simulator (`ae60ca9`, 30 sites of four nodes, three seeds), a site and one more machine died
silently and 35,000 cold orphans were each written within the next second. The first answered after 0.79 s,
90% within 0.98 s and 99% within 1.38 s, with 1.5 retries each. The last took 3.1 s, through far
gateways. Most likely a registrar had passed their requests on to a dead node over a link that it had never used. Since then a node
that loses a peer tells the gateways whose requests it had sent there, and gives a new link less
time. The last now answers after 1.6 to 1.8 s (`a0b237f`), with 0.9 retries each.

On real processes (20 nodes at 40,000 requests/s, three runs), every orphan had answered after 2.36 to
2.43 s at first. The delays matched a refusal by [my own overload guard](overload.md) and its retry. With that
eased (`960a4a2`) it was 1.70 to 1.98 s.

## The neighbours of a lost site

Their near writes had a p99 of 940 ms in the second of a loss, and 280 to 380 ms in the next. I blamed
lookups that waited for a lost registrar. A recorded history showed that those are nearly all far
requests, and found three other causes.

- **The 940 ms was a miscount.** Carts named after the lost site, and first written after the loss, wait
  for its election as they must. Their first answer names a successor, so the benchmark took them for
  the neighbours' own. It now counts an object that is born later with its home. All figures below,
  the earlier code's too, are counted so.
- **The backlog.** For 900 ms the neighbours were fine. Then a second's worth of waiting requests left
  together, and stood in every queue of the three surviving sites for 200 ms.
- **A dead witness.** A gateway outside an object's lane asks one sibling where a cold object is. If that
  was the lost machine, every such request went by the distant registrar. It now asks the next in that lane.

The lookups did move the other region's p99 over all requests, from 85 to 145 ms. A registrar's followers
have its entries, so two of them are now asked. That is done for plain ids only: the 35,000 orphans'
ids name the lost site, and each would ask in vain.

### Pacing the backlog

`site-loss-sweep` is the hard case. Seven surviving nodes get 35,000 writes at once, and all of them then
run at 70 to 97% of a core, with a flat profile. So the orphans' time and the neighbours' p99 compete.

| The backlog leaves | Runs | All orphans answered, s | Neighbours' p99 in the worse second, ms |
|---|---|---|---|
| At once (`7afe561`) | 3 | 1.27 to 1.48 | 251 to 334 |
| 64 in flight, each counted for 5 ms at most | 1 | 1.61 | 179 |
| By its answers, up to 12,000 a second at each gateway | 2 | 1.83, 2.01 | 59, 91 |
| By its answers, up to 6,000 a second | 1 | 2.04 | 74 |
| The same, and evenly within 750 ms whatever the answers | 7 | 1.35 to 1.53 | 9 to 90, median 23 |

The last row also had cheaper requests, from other work, so it is not better by its pacing alone.

The 5 ms were meant to keep a far shard from blocking the window. But a busy owner takes longer than
that too, so the window became a fixed rate just when it should have closed. Now a request counts until
it is answered, and a far one counts for less: the window is the same *rate* on any path. That alone
missed the orphans' 2 s, which is the firmer target, so a slow backlog is sent anyway. With the load that
`site-loss` puts on the successors the floor hardly matters. There the neighbours' p99 went from 122 ms
(one run) to 5.4 to 7.2 (three), and the longest wait for an orphan *fell*, from 1.11 to 0.94 s, since the
oldest go first.

The silence itself had a smaller burst: 15 ms in which a gateway sent everything in doubt again. Those
requests now join the backlog too, 64 to a round.

The first orphans answer about 20 ms after the members' 900 ms promise ends, so nothing is left to gain
in the election or the search. Only a shorter lease would bring the first answer forward.

### When they freeze

Once [clients left a frozen gateway quickly](client-sessions.md#a-frozen-site-sooner), the neighbours were still slow with
four nodes a site. The gateway that stood in had never seen most objects, and its sibling, which was both its only witness and
its forwarder, was frozen too. A link takes 300 ms to count its peer as dead, and must, since it then gives its parcels up.

Choosing between equals needs no such certainty. A nearby peer that is 15 ms overdue is now passed over, and nothing else changes.

| `site-loss --freeze --by-lane`, 40 nodes, 20,000 requests/s, three seeds | Before | After |
|---|---|---|
| The neighbours' near writes, p99 of the worst second, ms | 281 · 261 · 191 | 45 · 20 · 30 |
| The next second | 8.4 · 8.0 · 9.2 | 8.2 · 9.7 · 12.1 |
| Requests/s for each core | 3,716 · 3,670 · 3,722 | 3,692 · 3,571 · 3,602 |

That is still over 10 ms. A sibling may hold its acknowledgement for 30 ms, so what is sent to it in the first 45 waits as before.

## What random faults found

- A shard that passed requests on kept sending them to a former member. Only the gateway was told, and it
  had done nothing wrong. The node that chose the target is now told too.
- A drained node tells everyone to avoid it. If it then had to lead again, because no other could, its
  shards were unreachable for good. It is now the last guess, not a forbidden one.

Both were hints that could never be corrected. That is the thing to look for in this code.

## Cold objects

At first a gateway asked its neighbours and sent the request to the distant registrar at the same time.
That never waits, but at 240 sites most requests are cold, and each crossed an ocean twice and reached its
owner twice. Giving the neighbours a head start of their round trip and 2 ms, and asking five at most, cut
the packets that carry requests from 1.5 to 0.9 for each request, and retries from 13,010 to none in 57,600
requests. A cold request for a far object pays those few milliseconds.

### What lookups cost

At 240 sites and 10,000 requests/s a write costs about 20 packets, against 7 at ten sites, and I suspected
lookups. A simulated on-sale of that size, with each packet counted under its main content, said otherwise
(`7afe561`, one seed):

| Packets for each write | |
|---|---|
| Entries, their acknowledgements, news of commits and heartbeats | 10.9 |
| Proofs of freshness and changes for snapshot reads | 4.1 |
| Requests and replies | 2.9 |
| Bare acknowledgements of parcels | 0.9 |
| Questions to neighbours, and their answers | 0.45 |
| Requests passed on by a registrar or a former owner | 0.24 |
| Finding leaders | 0 |

A node there gets 42 requests a second, so nothing shares a packet. Dropping the questions would save 2% and
send cold near requests overseas, so they stay.

Reads of the store were worth cutting. What a gateway found in its replicas was not cached, so an object that
was only ever read by snapshot was searched for each time. A search ran again after the head start, and for
every request while any leader was missing. Now a replica of the registrar answers in one read, and a registrar
in the gateway's own site, as for most `@site` ids, is not even looked up, since it is on the way to anywhere.
Reads for each request fell from 0.55 to 0.21 at ten sites, and from 1.61 to 1.34 at 240, where most pairs of
gateway and object are new.

A few near requests on ten sites take an ocean's round trip, and I suspected distant registrars there too. In
a recorded calm run all 13 were to one seat map, which six requests in a row from one overseas site had drawn
there. No near write took more than 8 ms beyond the path to its real owner.

## Repeats

The network may repeat a message, and that alone would break `not_applied`: one copy is refused because a
seat is held, and its repeat succeeds a second later. Logging every refusal would cure it at the price of a
commit for each. Links drop repeats instead, and refuse a parcel meant for an earlier start of their node,
which no longer knows what it has seen.
