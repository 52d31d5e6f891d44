# The rough on-sale at full size

The target is that under 1% of near writes miss 10 ms avoidably, with nothing shed. **It is missed.** Figures from real nodes are dilated, over 2 s, on a machine whose other cores were full.

## What the misses were

With the redesigned threads, 3.7% missed avoidably on seed 1, where 1,500 requests a second were shed, and 3.9% on seed 2.
The report's causes do not say which objects, so we dumped every sample. The commit "Dump every sample of a run" has that, and filters that let the simulator run one sale of the full size in 12 s.

| Seed 2, % of near writes | Before | |
|---|---|---|
| The four busiest sales | 2.0 | Two objects stayed in Amsterdam, with four fifths of their near callers in Frankfurt |
| Other sales | 0.7 | Nearly all are callers from the next metro, with 5 to 9 ms of network |
| Visitors | 0.5 | Their first reads had reserved nothing |
| Sales that open | 0.5 | 1.6 on seed 1, where a queue took 1.4 s to follow its rush |
| Carts | 0.06 | |

## The limit

| | % | Why |
|---|---|---|
| A sale opens | 0.3 to 0.4 | Its first request is the first sign, so all of one round trip's requests cross the ocean. The floor calls them avoidable |
| Callers with over 7.5 ms of network | 0.25 | They count as near by way of a site between two metros, which would be late for most others |
| A metro that slow links split | 0, or 3 to 4 on some seeds | The floor gives each request its own owner. With `ber4` cut from two neighbours, any one owner fails a quarter of its sale |

So this design cannot go much under 0.6%, and 1% leaves little for the software.
A model priced each of the 240 homes with its two nearest links slow, where half of the requests miss at 8 ms of network:

| Expected avoidable misses, % | Rough | Smooth |
|---|---|---|
| At home | 3.9 | 0.39 |
| At the best site for a calm network | 1.3 | 0.32 |
| And led by the best member | 0.66 | 0.25 |
| At the best site for that moment | 0.50 | 0.23 |
| And with any two sites as followers | 0.19 | 0.14 |

On the smooth seed 1, no member and no site takes the slowest callers of `lon6` and `tyo7` under 6.7 ms. Two members in their own metro would gain 0.8 to 1.5 ms. That needs members that follow demand, and was not built.

## The risk of a path

Near writes that missed on seed 2, by their network time in three hops. The busiest owners weigh most from 5 ms on.

| ms | 3 | 4 | 4.5 | 5 | 5.5 | 6 | 7 | 7.5 | 8 |
|---|---|---|---|---|---|---|---|---|---|
| Missed, % | 0.3 | 0.9 | 3 | 13 | 27 | 42 | 52 | 82 | 96 |

Owners and leaders had a curve each, which gave 6 ms a risk of 2 to 4%. They now share one, a square from 4.5 to 8 ms. It lies between this table and the smooth run. A path with a relay took 0.55 ms more, which leaders now count.

## The changes

| Change | By itself |
|---|---|
| **A rush moves in one record,** if that is no larger than a round trip's writes, and after 256 requests it waits to hear nobody else. Any copy's rounds end once they no longer halve what is left. The remainder that was allowed used to double with each, which took up to seven round trips | Simulator, the busiest opening of ten seeds: 32,200 near writes went far before, and 12,000 after. The slowest follow took 1,310 ms before and 324 after, and all others under 180 |
| **The instrument rests for 6 s,** and a node reserves 5,000 ids at once. Making the objects starved the nodes, and a third then spared the network for 5 s. That was the instrument's fault, and touched smooth runs too | Full size, with 10,000 at once: visitors' misses fell from 0.52 to 0.07%, and near owner reads' from 4.4 to 1.7%. The two were not timed apart |
| **The new risk.** Owner reads cost as much as writes. A move that saves 2 ms is not rationed, since load cannot cause it. No object moves to a site whose links to its members are slow | With the next row. Simulator, the two busiest sales of five seeds: 2,712 misses before and 1,326 after. Two seeds gained, and three were level |
| **A longer detour is reported only after 100 ms.** A lost packet puts a link on its next detour for a moment, and under the new risk shards then changed leaders five times in 4 s | Simulator, `jnb2`'s sale: 1,375 misses without it, 553 with it, and 1,189 before either |
| **Hot objects part within their metro.** A node with a heat of 0.35 gives one to a site that costs its callers at most 1 ms more, lateness included. The objects of a rush choose among such sites by their ids | **No gain has been measured.** Stories show the moves. It has not been run on the rough on-sale at full size |

The last came of a failure. With the first three, seed 2 still missed 3.6%. Both objects now left Amsterdam at once, but for the same node, whose link thread was then 93% busy. All three objects of a rush came to one node too, which took 0.4 s to catch up.
That run's client threads were 17% dearer for the same work, so it does not compare well.

In turn on a quiet EPYC, where work is about 20% dearer, one pair for each seed. Both builds have the longer rest. The second has the first three rows, but neither the later reports nor the last row.

| Avoidable misses, % | Seed 1 | Seed 3 | Seed 4 |
|---|---|---|---|
| Before | 6.0 | 8.6 | 13.1 |
| After | 2.9 | 9.6 | 10.1 |

Seeds 3 and 4 have hot sales in Europe, whose owners had a p50 of 9 to 11 ms.

One smooth run of all these, on seed 1 over 1 s, had a p99 of 8.86 ms, against 8.88 in an earlier run without them. It still had the margin of 3% below.
`lon6` kept its whole sale, most likely since no other site was within 1 ms for its callers. All of Tokyo's was answered from `tyo1`, most likely by handovers, and no sooner.

**Lost:** racing followers that are up to twice as slow, for a lone site whose links lose packets. Its requests' p99 beyond the path was 65 ms without and 68 with. The commit "Try racing every follower" has it.
So did a handover for 3% of a shard's requests in place of 5. It holds a hot shard for only about 12 ms, but it changed leaders for one slow link that is easily gone round, which a story forbids.

## Two more nodes in a site

Real processes of one core each, with three TypeScript objects that take 0.1 ms a call. The other four sites shared one core. These runs came before the changes above.

| Writes a second | Free | Free | Pinned | Pinned |
|---|---|---|---|---|
| One node | 3,500 | 4,400 | 3,200 | 4,500 |
| Three, at the end of 24 s | 4,400 | 6,000 | 6,400 | 5,200 |
| Three, from 2 to 10 s | 3,400 | 6,000 | 6,000 | 6,800 |

So it is 1.0 to 1.9 times within 10 s, and **the target of 2.5 is missed**. In three runs each object had a full core within 4 s. The ratio is low because the one node had already passed objects or shards to the neighbours' core.
In the first run those objects never came back, since only their lane's node counted, which was the full one. Any node of a site now counts for a hot object. That has a story, and was not run again.
New nodes also answered `old_build` for a second or two after they were healthy, while they compiled the release.

## Far requests

Their p99 beyond the path is 20 ms on the smooth run, and 144 to 187 on the rough one, where 5.5% are over the target of 30.

| % of far requests | |
|---|---|
| 2.2 | A lone site's hot sale. A lost packet holds one of its long links for a round trip, and they carry about 1,000 a second |
| 2.0 | A visitor's request that is answered nearby, most likely after crossing to where a stray had taken the id |
| 0.9 | A site's first request for a cold object |

## A second look, at b0f5fb7a

One run of seed 3 over 2 s, beside compilers, at 452 µs a request. 12.3% of near writes missed, all avoidably, and the p99 was 110 ms. Nothing was shed. Two nodes went over their eight cores, so it is in doubt.

| | % of near writes | Missed, as % of all | Beyond the path, p50 |
|---|---|---|---|
| The four busiest sales | 20 | 6.3 | 4.3 ms |
| Others whose owner has twenty sites within 10 ms | 22 | 3.1 | 4.1 |
| A sale that opened on a metro of three | 1.9 | 1.6 | 12 |
| Other openings | 2.6 | 0.6 | 2.9 |
| The rest | 53 | 0.7 | 2.6 |

**Three quarters of the misses are processor time that no placement removes.** The three objects of each busy sale were on three nodes already. The median driver was 83% busy, and the link threads of 99 nodes over 70%.
So placement still does not weigh that thread: the busiest nodes of Amsterdam and Frankfurt were all at 87 to 97%, and a hot object had nowhere to go. Nor was a large object kept beside a hot one in this run, so the ration is unchanged.

**The opening sets the p99.** Two of its objects came to one node, which answered 4,000 of each one's calls a second for 220 ms. One of them then moved twice more, and the hall came 360 ms after the opening.
A third of one gateway's snapshot reads had gone to the far owners, and those that came late were passed on to the new one. Such reads now [go back to the copies](after-a-new-owner.md).
That they were the cause is a guess. A model of twelve sites did not overload with or without the change: its p99 was 128 and 119 ms, which is one crossing.
Objects of a rush still choose by their ids. They leave three shards on three continents before any can hear of another.

**Followers that suit the callers were not built.** A second model priced each home again, with 0.55 ms for a relay, and the best member leading.

| Expected avoidable misses, %, if half miss at | 8 ms | 7 ms |
|---|---|---|
| As built | 0.79 | 2.10 |
| The owner chosen by three hops, not four | 0.79 | 2.08 |
| Any four of its eight nearest as followers, chosen for a calm network | 0.83 | 2.09 |
| The best owner for that moment's slow links | 0.68 | 1.63 |
| And the best four of its nine nearest as followers | 0.65 | 1.48 |

It does not bear out the first model's 0.19%, and we did not find why they differ. What gain there is needs new members for each spell of 3 s, and each of those is a copy of a whole shard.

**Far requests** had a p99 of 163 ms beyond their path, and 5.6% were over 30.

| % of far requests | |
|---|---|
| 1.9 | A visitor's request that went straight to where a stray had reserved the id, and drew it home. Its answer names the new site, so the benchmark takes its path to be nothing. It is within 30 ms of the way to the old one |
| 0.6 | The same, but later than that. Most came within 1.2 s of the stray, before the region had heard, and went by the registrar |
| 1.3 | Sales that opened |
| 0.1 | Sales of lone sites. This seed has no hot one |
| 1.7 | Other sales, not traced |

No design spares the first row its crossing, and we left the definition as it is. So the target of 30 ms cannot be met on this traffic. For lone sites, fewer packets on long links would mean fewer losses, but that was not tried.

## What stands in the way

- **European nodes' link threads.** With 30 peers within 10 ms they were 85 to 95% busy, and a write took 3.0 to 3.6 ms beyond its path there, against 2.5 elsewhere. That turns 5.5 ms of network into a miss. Placement sees only the driver's and shard threads' load.
- **A rush on a metro of three.** On seed 3 `maa1` had a p50 of 19 ms, which it had not before, most likely since all of a sale came to it at once. That was before objects chose by their ids, and two of three will still often meet.
- **An object that is large before it turns hot** still stays with its hot neighbours, by the ration.
- **Lost packets** cost about 0.2%, by the misses on short paths. Only second copies could hide them, and the threads that would carry those are the full ones.
