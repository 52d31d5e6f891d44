# Copies follow versions, and are pushed to

The relays and the hub that this describes have since given way to [regional copies](regional-copies.md).

**Problem.** Any node must answer reads of a busy object in under a millisecond and at most 2 s stale,
watchers must see a change within 250 ms beyond the path, and the owner must not pay for each site.

**A version is the only position.** The plan was to bind each proof to a term, a move number and a place
in the feed. But only committed state is ever sent, and an object's version already names one
committed state across moves, failovers and deletes. So an update is true whoever sends it and however
late, a copy may take updates from two relays at once, and changing relay or owner needs no handshake.

**Push, not pull.** With a long poll, a change just after an answer waits for the next question, up to a
whole round trip. That is over 250 ms between some continents. So the source pushes, and a renewal
every 400 ms carries the stamp for the next proof and reports any gap.

**The feed is never needed.** A read that cannot be answered goes to the owner, and a watch without a copy
polls the owner. That one fallback covers filling, confinement, objects too large to copy and
failover, each of which would otherwise need its own protocol.

**Size is not known in advance.** Keeping each object's size would cost a read of the old row in each
write. The subscriber states a budget from its read rate instead, and the source stops paging there.
The subscriber then drops the part that it has, and waits until the budget has doubled.

## What was wrong at first

**Forwarding a read that is ahead of the copy.** It looked plainly right, and passed every simulated story.
In the first run of `roost bench far-reads` the median overseas read took 71.6 ms. The owner's answer
raises the session's version beyond the copy, which is up to 50 ms behind, so the next read is
forwarded too, and so on for as long as the object is busy. Such a read now waits for the next push if
the owner is far. The same run then gave a median of 0.35 ms (both on a loaded machine).

**A relay kept confinement to itself.** It dropped its own copy and told its subscribers only that it
had none, so they held the rows for ten more seconds. The story about confined objects caught it.

## The owner's cost grew with regions

The owner used half as much CPU again with 239 reading sites as with one. The 240 sites form 29
regions, and each relay cost it 20 pushes a second, their acknowledgements and the renewals.
`cargo run --profile sim -p roost-sim --example far_reads` counts packets a second:

| | Owner, 1 site | Owner, 239 sites | Whole cluster, 239 sites |
|---|---|---|---|
| One relay in each region | 1,047 | 2,017 | 14,900 |
| A hub | 1,049 | 1,179 | 15,122 |
| A hub, and updates that nothing acknowledges | 1,044 | 1,158 | 13,776 |

Three other trees were weighed on paper only.

- **Followers as sources** need no extra copy, but learn of commits 20 ms late, and would tie watches
  to how lazily a leader replicates.
- **A fixed tree** makes a lone reader pay for three copies above its own.
- **Moving subscribers to a hub once the owner is crowded** makes them fill again, since the hub's
  history is younger than their copies. So the owner refers a newcomer before it holds anything, and
  keeps the first two.

The hub feeds 27 relays. That is bounded by geography and not by sites, and is less than the relay of
the largest region feeds (50). A third level costs a quiet object's proof 400 ms more of its 1,750.

## Copies cost more packets than they saved

In the on-sale the median overseas snapshot read goes to the owner, and we suspected sessions that
are ahead of their copy. It is the traffic. A tenth of a sale's buyers are spread over every
overseas site, so even the ten busiest objects are read 3 to 5 times a second in each, and the
object of the median read less than once in three seconds. Nearby, followers answer 96% of reads in
ten sites. In thirty they answer 77%, as each metro's sixth site is no member.

Counting showed something worse (`--example snapshots -- on-sale` as of `70d016d`, one seed). A copy that saved
10 packets a second took 20 pushes.

| Ten sites, thirty sites | Packets a second | Overseas reads under 1 ms |
|---|---|---|
| Before, with no copies | 35,528 and 118,920 | 0% |
| Before: each object has its own relay and its own 50 ms | 36,466 and 125,405 | 30% and 22% |
| Before, copying at 3 reads in 2 s | 37,998 and 132,732 | 40% and 30% |
| Now, with no copies | 35,337 and 118,490 | 0% |
| **Now: relays, pushes and renewals go by the owner** | 35,416 and 119,637 | 29% and 22% |
| Now, copying at 4 reads in 2 s | 35,660 and 120,626 | 35% and 27% |
| Now, pushing every 100 ms | 35,175 and 118,636 | 27% and 21% |

Copies now about pay for themselves at six reads in two seconds, so that threshold stays. The slower
push saves under 1% of packets, and would double the wait of a watcher and of a session that has
just written.

The price of choosing relays by owner is that a move changes them. A relay sends its subscribers
away when it hears of the move, or they would fill once from it and again from the next.

That first took `roost bench watchers --move-at` from 50 to 286 ms at p99, though every story passed.
The new relay answered from its copy, which named the old owner, and so sent its subscribers back to
the old relay. And the new hub went on asking its own relay, which was asking it, until its next
renewal. Now a location never goes back to an earlier move, and a node renews at once when its rank
rises. Over eight simulated moves with a watcher in each of thirty sites, the worst delay beyond the
path is 81 to 141 ms. It was 53 to 68 before the hub, since a referral takes one more round trip.

## Known cost

A new owner has no history of changes. After a move or failover, a copy that missed any write fills
again from the start.

## A harsher simulation

Random stories use small objects, which fit one page. So once, with pages of two rows, a history of
0.6 s, and mostly snapshot reads and watches, 800 seeds were run: 4.8 million requests and 146,000 watch
events under faults, with none wrong.
