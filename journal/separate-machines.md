# What separate machines showed

One machine and the simulator had passed everything. Each step up in real machines then found
something that neither could, because in both a packet is free. All runs are the on-sale with four
nodes a site on 8-core virtual machines, joined by user-space tunnels, and every answer checked. No
run gave a wrong answer. Each figure is a single run.

## The steps

| Commit | Bed | Asked | Near write p50, p99 | Packets a write | What we learnt |
|---|---|---|---|---|---|
| c6fd926 | 30 sites, 30 machines | 240,000/s | 22, 136 ms | 10.9 | A hop to a sibling is dear |
| c6fd926 | The same, by lane | 240,000/s | 9.5, 33 ms | 6.1 | So clients may pick the lane |
| c6fd926 | 240 sites, 60 machines | 300,000/s | 72% unanswered | 408 | Congestion collapse |
| eb3839a | The same | 60,000/s | 7.9, 127 ms | 38 | Cold lookups and probes dominate |
| 3414ca4 | 240 sites, 240 machines | 240,000/s | 5.4, 24 ms | 14 | No collapse |
| 3414ca4 | The same | 500,000/s | 5.7, 207 ms | 11 | A slow link with no detour |
| 3414ca4 | The same, 8 million objects | 1,000,000/s | 7.4, 48 ms | 9.5 | |
| 3414ca4 | The same, a site frozen | 2,000,000/s | 12 ms, 12 s | 7.2 | 57,000 unanswered |
| a0b237f | The same | 1,000,000/s | 7.7, 30 ms | 9.5 | |
| a0b237f | The same, a site frozen | 2,000,000/s | 14 ms, 2.9 s | 7.0 | All answered |

The first two rows also differ in their objects, 500,000 against 100,000. The rows at 240 machines
are by lane. A repeat of 500,000/s at a0b237f was cut short by our own time limit while the bed's
links were still coming up, so the 207 ms is explained but not shown cured at that rate.

## The collapse

At 312 requests/s for each node, a sixth of peak, a bare TCP round trip rose to 8 s. One node had run
9,727 turns, sent 143,152 hedges and relayed 744,955 parcels for others. Every link looked slow, so
every link tried detours and probed, through nodes whose links looked slow. Connections that timed
out were dialled again at once, with a TLS handshake each. It lasted until the load ended.

Our wrong guess was that slow links are independent. When many are slow together, the trouble is the
node's own, and a second copy makes it worse. Hedges and probes now come out of a budget for the
whole node, stop when many links are troubled, and redials are rationed.

## The p99 of exactly 207 ms

Machines were idle, and writes and refusals were hit harder than reads, which pointed at the commit.
With 240 sites, two aimed slow links and a third by chance leave a shard one fast follower. We had
given detours to requests only, believing that two of four would always do. Replication now takes
them too.

## The frozen site

The orphans answered within 1.1 s, yet 44,499 requests failed. Their users' client tried each frozen
gateway of the site in turn, 6 s each. Killed processes refuse connections at once, so no local test
had shown it. The client now probes many gateways together once one is silent.

## What is left

At 2 million requests/s each of the ten busiest objects takes 40,000 a second from 240 sites. Its
owner's thread is full while the median node is half idle. Shedding the node's other objects was not
enough. We did not profile such a node, but suspect its links. Gathering far requests in a relay for
each region, as snapshot copies do, would cut its links from 240 to a few dozen. [Funnels](funnels.md)
were built instead.
