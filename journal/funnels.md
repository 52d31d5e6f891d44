# Funnels: far requests for a hot owner

On 240 machines at 2 million requests/s, the owners of the ten busiest objects filled their thread while
the median node was half idle. Each such object takes 40,000 requests/s, a tenth of them from about 200
far sites. The plan was to gather those in a relay for each region, as snapshot copies are.

## What the owner's packets are

`--example on_sale -- --sites 240 --nodes-per-site 4 --objects 1 --rate 40000 --by-lane --seconds 9`
gives the owner 35,000 to 44,000 packets a second, and only 3,900 of them are on long links. I had
expected most. But the simulator's nodes are never busy, so they batch little. On a full thread the near
packets merge, since they share about twenty links. The far ones never do: each link has one request
in 100 ms. At 0.1 ms a packet they are 40% of a thread that no load compresses.

## Options

| | Far packets a second at the owner | Cost to a far request |
|---|---|---|
| Direct | 3,840 to 3,960 | |
| A relay in each region, not waiting | 3,200 | 3 to 7 ms for the way round |
| The same, waiting 10 ms to fill a packet | 1,400 to 1,600 | and up to 20 ms |
| The same, waiting 30 ms | 760 to 900 | and up to 60 ms |
| Funnels for every far site (`1565c30`) | 0 to 26 | p50 3.2 ms beyond the path, p99 17 to 20 |
| **Funnels that add at most 6 ms** (`c91fa24`) | 120 to 240 | p50 1.7 to 2.9 ms, p99 9 to 12 |

The first and the last two rows are three seeds each. Direct has a p50 of 1.2 ms and a p99 of 3.1 to 3.6.
The regions' rows are worked out from the topology, for three owners and 1,600 requests/s without
snapshot feeds. I did not build them, because the sum is plain: there are 21 to 27 far regions, so a
relay sees one request in 15 ms, and gathering saves nothing unless it waits longer than that.

So the gathering belongs at the other end, where all far requests meet anyway. The owner's four
followers are 2 ms away, are in its lane, and already exchange thousands of packets a second with it. A
far request that crosses the ocean to a follower rides the last hop on one of those. The owner's near
packets did not rise (34,300 against 34,300, 31,200 against 31,200, 40,100 against 40,000), and near
writes kept their p99.

## Details that mattered

- **It is a choice of forwarder, not a detour of the link.** A detour would leave the owner the state and
  the timers of 200 links. As a forwarder, a dead funnel is handled as a dead sibling is, and each of the
  two hops goes round slow links by itself.
- **The shortest way round is not always best.** Many round trips in the topology are capped at 150 ms,
  and for those the nearest follower always wins. Funnels within 3 ms of direct count as equal and share
  the sites.
- **The tail is the topology's.** Its round trips break the triangle inequality by up to 15 ms, so for one
  site in fourteen every funnel is over 6 ms longer. Eight funnels would make that one in twenty-three.
  Letting those sites keep their links was simpler.
- **A crowd has to be remembered.** Judged afresh every 100 ms, one pause sent every site back to its own
  link. The story test found that.

## What it does not do

The long links' packets move to the followers, about 1,000 a second each. Near packets are untouched. If
they fill the thread too, the next step is to let near gateways wait for a ride in proportion to the
backlog that the owner reports. I could not show a gain for that without a busy owner, and left it.
