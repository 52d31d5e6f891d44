# Leading from next door

## The problem

Most avoidable misses of the rough on-sale were in one place: a busy sale in a metro of two to four sites, while a link inside it was slow.
From osa1 to osa2 the best way round is through Tokyo, and takes 10.5 ms. No path mends that. But Tokyo is a member of their shards, and a
write from either has 7.4 ms of network or less with the leader there. [Moving the object](placement.md#fleeing-slow-links-did-not-pay) had failed, since
it could not see the slow link from its refuge, and a busy sale is too large to copy.

## What was built

A node that goes round a short link tells its metro, so all members rank leaders by the same distances. The leader counts its requests by site, and hands
over to the member that would answer fewest of them late. The hand-over is the one that drains and [limping](../docs/internals/replication.md#a-node-that-limps) use.

Near writes that missed 10 ms avoidably, in %, in the simulator on `rough-30.json` at 4,000 requests/s for 24 s. These are seeds 11, 12 and 13, on which
everything was tuned. Other work landed between the rows.

| | |
|---|---|
| `e6eafbd` | 3.26 · 1.71 · 1.60 |
| The hand-over, `79bd4fa` | 3.23 · 1.66 · 0.97 |
| A shortcut is judged by the followers that it would use, `2fed72b` | 1.56 · 1.37 · 0.89 |
| No flight to a member whose links are in doubt, `fefa049` | 1.62 · 1.31 · 0.72 |
| The trial, and relays in the order of what is known, `51384c4` | 1.53 · 1.46 · 0.64 |

Each part was then switched off in turn, on the same seeds, in a build just after `51384c4`.

| Without | Near writes, % | Owner reads, % | Otherwise |
|---|---|---|---|
| Nothing | 1.51 · 1.33 · 0.84 | 0.41 · 0.48 · 0.27 | 22.1 to 22.7 packets a write |
| Trials and reports, and so all that rests on them | 3.22 · 1.75 · 1.39 | 0.75 · 0.55 · 0.41 | 0.6 to 0.8 packets fewer |
| The hand-over | 2.52 · 1.56 · 0.77 | 0.75 · 0.54 · 0.40 | |
| Judging a shortcut by its own followers | 3.05 · 1.84 · 0.94 | 0.37 · 0.47 · 0.22 | The smooth `world-30.json` is the same either way: a p99 of 6.12 ms, and 14.6 packets |
| Doubt of a member | 1.51 · 1.44 · 0.84 | 0.41 · 0.50 · 0.27 | It acted in one seed |
| Trying relays in the order of what is known (`5883205`) | 1.59 · 1.32 · 0.59 | 0.45 · 0.46 · 0.18 | No worse, so it was removed |

On real processes, with the five sites of Tokyo and Osaka, the lead was in tyo1 within six writes of the slow link, and came home when it healed.

## On fresh seeds

Seeds 71, 72 and 73, which nothing was tuned on, in the simulator. The first two topologies had 10,000 requests/s for 60 s, and the last 5,000 for 30 s.
*Before* is `e6eafbd`. *After* is `ca76ec0`, which also has other work of the same time, on lookups and leases above all. Misses are the avoidable ones, in %.

| | | Near writes | Refusals | Owner reads | Near writes, p99 in ms |
|---|---|---|---|---|---|
| `rough-30.json` | Before | 2.69 · 1.44 · 1.01 | 5.78 · 2.19 · 2.00 | 0.56 · 0.60 · 0.33 | 13.9 · 18.3 · 10.1 |
| | After | **1.12 · 0.53 · 0.52** | **1.80 · 0.67 · 0.90** | 0.27 · 0.24 · 0.17 | 10.1 · 10.3 · 8.9 |
| 60 sites, drawn from seed 7301 | Before | 0.27 · 0.31 · 0.47 | 0.43 · 0.66 · 0.68 | 0.09 · 0.15 · 0.13 | 8.1 · 9.0 · 8.5 |
| | After | 0.23 · 0.29 · 0.28 | 0.34 · **0.57 · 0.58** | 0.10 · 0.16 · 0.12 | 7.1 · 7.8 · 7.9 |
| `rough-240.json` | Before | 0.34 · 1.31 · 0.37 | 1.25 · 4.75 · 0.70 | 0.09 · 1.06 · 0.13 | 8.2 · 46.9 · 8.3 |
| | After | 0.27 · 0.41 · 0.33 | **1.24 · 0.73 · 0.70** | 0.08 · **1.05** · 0.12 | 7.5 · 33.2 · 8.0 |

So the target of 0.5% is **still missed**: for writes on `rough-30.json`, for refusals in eight runs of nine, and for reads in one.

## What went wrong on the way

- **The hand-over alone gained nearly nothing.** The refuge's two fastest followers included one end of the slow link. A commit in three hops was judged by
  those two, so for a gateway at the other end it seemed to save nothing, and the write took four.
- **Two lost races are no evidence.** At first a link was slow if its planned path lost a second race, and its measured delay counted as distance. On thirty
  busy machines with noisy round trips that caused over 200 elections in 10 s. Now the planned path must lose in spite of a head start of 20 ms, and a
  detour counts at its length on the map. That has been tested in the simulator.
- **A site's links are slow together.** A shard fled to the third site of its metro, whose link was slow too but not yet reported, and fled again 200 ms later.
  A long detour shows that every shorter one has lost, so a member on such a way is now passed over.
- **A site whose shards were all led next door got no reservations**, since its gateway vouched for it only with a lease of its own.
- **Leads bounced on thirty real machines**, since no member knew how often the others had handed over. A shard now
  [rests for longer after each change](bugs/leads-bounced-beside-a-slow-link.md).

## What no leader mends

When a site loses the links to its two nearest neighbours, the floor still allows each request its own best owner, and any two sites as followers.
An object has one owner for all its users, and five members. With iad2 cut from iad3 and nyc4, iad2's writes to a sale that iad3 holds took 13 ms from
either member in New York. That case is most of what is left of seeds 11 and 12.

By arithmetic, and not by trial, the best owner there is nyc1, with nyc2 and nyc5 as followers. None of them is a member, and that write has 8.5 ms of network.
Jitter and a sync add about 1.3, so a move would copy the sale to miss by a little instead. Relays chosen for all three hops at once cannot help either, since the
request's own way there and back is too long. Refusals that do not wait for a commit were not tried: a seat must not be called taken on a write that may yet be lost.

The other causes were read one by one on `rough-240.json`, and nothing was changed for them. Most are a rush's first round trips, the requests of a cart that are on their way
while it leaves a stray first writer, and one overseas buyer's second request.
