# Leading from next door

## The problem

Most avoidable misses of the rough on-sale were in one place: a busy sale in a metro of two to four sites, while a link inside it was slow.
From osa1 to osa2 the best way round is through Tokyo, and takes 10.5 ms. No path mends that. But Tokyo is a member of their shards, and a
write from either takes 7.4 ms or less with the leader there. [Moving the object](placement.md#fleeing-slow-links-did-not-pay) had failed, since
it could not see the slow link from its refuge, and a busy sale is too large to copy.

## What was built

A node that goes round a short link tells its metro, so all members rank leaders by the same distances. The leader counts its requests by site, and hands
over to the member that would answer fewest of them late. The hand-over is the one that drains and [limping](../docs/replication.md#a-node-that-limps) use.

Near writes that missed 10 ms avoidably, in %, in the simulator on `rough-30.json` at 4,000 requests/s for 24 s. These are seeds 11, 12 and 13, on which
everything was tuned. Other work landed between the rows.

| | |
|---|---|
| `e6eafbd` | 3.26 · 1.71 · 1.60 |
| The hand-over, `79bd4fa` | 3.23 · 1.66 · 0.97 |
| A shortcut is judged by the followers that it would use, `2fed72b` | 1.56 · 1.37 · 0.89 |
| No flight to a member whose links are in doubt, `fefa049` | 1.62 · 1.31 · 0.72 |
| The trial, and relays in the order of what is known, `51384c4` | 1.53 · 1.46 · 0.64 |

## What went wrong on the way

- **The hand-over alone gained nearly nothing.** The refuge's two fastest followers included one end of the slow link. A commit in three hops was judged by
  those two, so for a gateway at the other end it seemed to save nothing, and the write took four.
- **Two lost races are no evidence.** At first a link was slow if its planned path lost a second race, and its measured delay counted as distance. On thirty
  busy machines with noisy round trips that caused over 200 elections in 10 s. Now the planned path must lose in spite of a head start of 20 ms, and a
  detour counts at its length on the map. That has been tested in the simulator.
- **A site's links are slow together.** A shard fled to the third site of its metro, whose link was slow too but not yet reported, and fled again 200 ms later.
  A long detour shows that every shorter one has lost, so a member on such a way is now passed over.
- **A site whose shards were all led next door got no reservations**, since its gateway vouched for it only with a lease of its own.

## What no leader mends

When a site loses the links to its two nearest neighbours, the floor still allows each request its own best owner, and any two sites as followers.
An object has one owner for all its users, and five members. With iad2 cut from iad3 and nyc4, iad2's writes to a sale that iad3 holds took 13 ms from
either member in New York. That case is most of what is left of seeds 11 and 12.

By arithmetic, and not by trial, the best owner there is nyc1, with nyc2 and nyc5 as followers. None of them is a member, and that write has 8.5 ms of network.
Jitter and a sync add about 1.3, so a move would copy the sale to miss by a little instead. Relays chosen for all three hops at once cannot help either, since the
request's own way there and back is too long. Refusals that do not wait for a commit were not tried: a seat must not be called taken on a write that may yet be lost.

The other causes were read one by one on `rough-240.json`, and nothing was changed for them. Most are a rush's first round trips, the requests of a cart that are on their way
while it leaves a stray first writer, and one overseas buyer's second request.
