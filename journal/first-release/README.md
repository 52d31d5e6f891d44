# The figures of 0.1.0

This was the page of benchmarks at the first release, 059df00, and its commands are those of that commit. [Today's](../../docs/benchmarks.md)
is shorter. Every target stands here beside what was measured, misses included. [bench.md](../../docs/reference/bench.md) defines the workloads and the
figures. Every `roost bench` run checked every answer, and none was wrong.

## Targets

| Target | Measured | |
|---|---|---|
| Near writes, refusals and owner reads: p99 under 10 ms at peak, with slow links | Ten sites on one machine: 6.4, 6.5 and 3.7 ms | Met |
| | Thirty on one machine: 8.5, 8.8 and 5.8 ms. 240, at 10,000 requests/s: 9.1, 9.2 and 5.9 | **Borderline**: writes take 11 to 12 ms when the machine is slow |
| | Writes on 10, 30 and 240 machines: 7.4, 11 and 35 ms | **Missed** from 30 |
| Within 2 ms of the best path that is left | 1.6 ms at p99 on ten sites, 3.6 on thirty and 2.4 on 240 | **Missed** from 30 |
| 240 sites, 960 nodes, 8 million objects, 2 million requests/s | All answered and checked, with no backlog | Met |
| Reads that the client's site can answer: p99 under 1 ms | 0.5 ms | Met |
| Ten times the best durable peer for each core, about 21,500 requests/s | 11.9 times etcd beside it. 14,200 on Zen 3, and 26,800 on Zen 5 | Met; 21,500 only on Zen 5 |
| One object at 100,000 durable writes/s | 100,000, with its neighbours' p99 at 4.7 ms | Met |
| Snapshot readers add no load to the owner | 0.088 cores with one reading site, 0.101 with 239 | **Nearly** |
| Three times the load: 80% of the best throughput, and normal within 2 s | 83% or more, and 1 s with the Rust client. Over 4 s with clients that do not hold back | **Partly** |
| A lost site's 35,000 objects answer within 2 s, aiming at 1 s | 1.5 s on one machine and on 30. 2.4 s on 240 | **Missed** on 240 |
| Its neighbours' objects stay under 10 ms | 6 to 9 ms on one machine, whether it is killed or freezes. 9 to 41 ms if every orphan is written at once, and 18 to 21 on 30 machines | **Partly** |
| Serving within 15 s of a power cut or `declare-lost` | 0.2 to 3 s | Met |
| A move adds at most 20 ms | At most 16.6 ms in eleven runs, and 20.4 in one | **Nearly** |
| Shifting demand is followed within 10 s | 1.0 s | Met |
| Swinging demand costs at most 10% over the best fixed owner | At most 6% | Met, but not for rare requests |
| 50,000 watchers see a change within 250 ms | 65 ms at p99 | Met |
| Under 150 bytes for each idle copy | 53 with 400,000 copies, and 174 with 40,000 | **Partly** |
| An idle node among 960: under 40 MiB, 8 threads, 0.5% of a core | 19.5 MiB, 5 threads, 0.21% | Met |

## Method

Unless a section says otherwise, one 32-core AMD EPYC (Zen 5) virtual machine held every node, their one disk and the
generator, at commit `78c353c`. `load-N`, `idle-N`, `register-*`, `demand` and `hot-object` are from `6b6628e` or `cbadb78`.
Links are emulated, and TLS between nodes and fsync are on. A figure is the
median of three runs on fresh clusters with fresh seeds, with the range in brackets. A Zen 3 machine does about half as much.

```sh
cargo build --release
python3 scripts/figures run > docs/figures/results.jsonl   # hours; or name experiments, such as peak-10
python3 scripts/figures report                             # medians, ranges and the plots below
```

Names like `peak-10` are experiments in `scripts/figures/experiments.py`. Their single runs are in
[results.jsonl](results.jsonl).

## The on-sale on one machine

Times are in ms. Small worlds round 1% of links up: to 1 of 45, and 5 of 435.

| | `calm` | `peak-10` | `peak-30` | `world-240` |
|---|---|---|---|---|
| Sites, of one node each | 10, no slow links | 10 | 30 | 240 |
| Requests/s | 20,000 (peak) | 20,000 (peak) | 60,000 (peak) | 10,000 |
| **Near writes, p99** | **6.1** | **6.4** (6.1–6.4) | **8.5** (8.3–8.7) | **9.1** (8.7–9.9) |
| p50 | 3.5 | 3.6 | 4.4 | 4.4 |
| p99.9 | 7.7 (7.2–7.7) | 8.4 (8.2–8.4) | 12.6 (10.6–14.7) | 10.2 (10.1–11.0) |
| Worst second's p99 | 6.4 (6.3–6.8) | 8.0 (6.9–8.1) | 10.2 (9.0–10.3) | 9.8 (9.3–10.1) |
| Their best path, p99 | 5.4 | 5.5 (5.4–5.8) | 6.5 | 7.8 (7.4–8.5) |
| Beyond it, p99 | 1.3 | 1.6 | 3.6 | 2.4 |
| Near refusals, p99 | 6.1 (6.1–6.3) | 6.5 (6.2–6.6) | 8.8 (8.6–9.2) | 9.2 (8.9–10.5) |
| Near owner reads, p99 | 3.4 (3.4–3.5) | 3.7 (3.5–3.9) | 5.8 (5.7–6.0) | 5.9 |
| Far requests beyond their path, p99 | 6.1 | 6.2 | 107 | 112 |
| First writes to plain ids, p99 | 87 | 87 | 162 | 192 |
| All snapshot reads, p99 | 83 | 83 | 199 | 206 |
| Requests/s for each core | 5,380 | 5,142 | 4,818 | 1,051 |
| Packets for each write | 6.8 | 6.8 | 7.8 | 18.2 |
| Fsyncs for each write | 2.2 | 2.2 | 2.0 | 4.4 |
| Near share | 94% | 94% | 94% | 93% |
| Writes under 10 ms | 92% | 93% | 92% | 91% |

Thirty sites need 30,000 fsyncs a second, which is all that the one disk gives: with the data in memory, one run was 1.2 ms
beyond its path. On 240 the best path takes most of the 10 ms, and refusals are few, so their p99 is unsteady.
The snapshot p99 is
that of objects read too rarely from overseas to have a copy there. Far requests that are 100 ms beyond their path are
a site's first for an object, which go by its registrar.

The same virtual machine has spells in which it does about a quarter less for each core, and **the larger worlds then miss the
target**. The build is not the cause: on the same three seeds, `78c353c` took 11.6 and 14.0 ms, and `50a8cb4` 10.8 and 12.3.

| In a slow spell, at `50a8cb4` | `peak-10` | `peak-30` | `world-240` |
|---|---|---|---|
| Near writes, p99 | 7.1 | **11.4** (10.7–11.9) | **11.9** (11.3–13.0) |
| Requests/s for each core | 3,979 | 3,773 | 797 |

| On Zen 3, alternating with the [baseline commit](../baseline.md) | Near writes, p99 | Of the baseline's | Requests/s for each core | Of the baseline's |
|---|---|---|---|---|
| Ten sites at peak, four runs at `727d4ec` | 8.4 (7.9–8.4) | 0.88 | 3,160 | 1.23 |
| Thirty sites at peak, which fill that machine, at `6b6628e` | **Missed**: 29 (19–30) | 0.41 | 3,457 | 1.09 |

| Slow links aimed at one object (`aimed`) | Near writes, p99 | p99.9 |
|---|---|---|
| Its links to its two nearest neighbours | 4.9 (4.0–4.9) | 5.8 (5.5–6.2) |
| Its link to its client's site | 7.2 (7.1–8.7) | 9.2 (8.5–10.9) |

### Latency against load

![Near write latency against load](latency.svg)

| Requests/s on ten nodes (`load-N`) | p50 | p99 | For each core | Packets a write | Fsyncs a write |
|---|---|---|---|---|---|
| 10,000 | 3.4 | 6.2 (5.8–7.4) | 4,954 | 7.7 | 2.66 |
| 20,000 | 3.4 | 6.3 (6.2–7.9) | 6,052 | 6.8 | 2.21 |
| 40,000 | 3.5 | 6.2 (6.1–6.3) | 7,365 | 6.0 | 1.74 |
| 80,000 | 3.9 | 7.3 (6.7–7.9) | 8,867 | 5.0 | 1.01 |
| 120,000 | 4.0 | 6.8 | 11,742 | 4.2 | 0.72 |
| 160,000 | 4.3 | 8.1 (7.9–9.0) | 14,632 | 3.5 | 0.51 |

A node batches more as it gets busier, so its cost for each request falls threefold over this range.

## Hot objects, snapshots and watchers

| Experiment | Measured |
|---|---|
| `hot-object-http2`: 100,000 joins/s, and 1,000 requests/s to its neighbours | All answered. Near joins' p99 7.0 (6.9–7.9) ms, and the neighbours' near writes' 4.7 (4.4–5.7). The owner's node takes about 1.5 cores |
| `hot-object`: the same over WebSockets | All answered. 7.7 (7.7–8.0) and 5.1 (4.9–5.3) ms |
| `far-reads-1`: one of 240 sites reads from overseas | p99 0.54 (0.46–0.58) ms; at most 133 ms stale; the owner takes 0.088 (0.085–0.091) cores |
| `far-reads-239`: every other site reads, 12,000 times a second in all | p99 0.55 (0.52–0.56) ms; at most 144 ms stale; the owner takes 0.101 (0.090–0.102) cores |
| `watchers`: 50,000, on one HTTP/2 connection for each 500, through a move overseas | Beyond the path: p50 17.7 ms, p99 65 (62–70). None was disconnected |
| `watchers-loss`: the same, and the owner's site is destroyed | Only that site's 5,000 were disconnected, and all resumed with no step back. p99 45 (33–105) ms, with the failover |

In the simulator the owner sends 1,038 packets a second for one reading site and 1,141 for 239 (`--example far_reads`),
since it feeds two subscribers and a hub feeds the rest.

## Overload

Ten nodes are held to two cores. The on-sale runs at 2,500 requests/s, and surges for four seconds.

| | `capacity` | `surge` | `surge-plain` |
|---|---|---|---|
| Offered a second | 90,000 | 270,000 | 270,000, by clients that do not hold back |
| Answers a second | 76,424 (71,167–82,924) | 88,373 (79,194–89,858) | 88,282 (79,320–93,183) |
| In the worst second | 63,455 (61,725–79,743) | 85,287 (78,690–85,319) | 78,993 (76,904–89,276) |
| Seconds until latency is normal | 1 | 1 in every run | **Missed**: over 4 |
| MiB, for all ten nodes | 608 (590–638) | 635 (624–675) | 967 (917–997) |
| Elections | 0 | 0 | 0 |

The most that those cores answered in any run, with any version, was 94,500 a second. The Rust client refuses most of the
surplus itself. Other clients' requests wait in their sockets, and are still arriving after the surge. A refusal costs a
node a fifth of an answer, so shedding them all would lose more than the 20% that is allowed.

Simulated nodes whose network is capped at 500 packets/s (`--example full_network`, three seeds) keep every lease through
90 requests/s each, and are normal 1 s after. At 300 **about 1% of shards lose theirs**. A cap of 40 stops the cluster, which
is normal 6 s after that is lifted.

## Losing a site

![p99 second by second through the loss of a site](site-loss.svg)

A site with 35,000 extra objects and one machine of its nearest neighbour are destroyed with their disks, or frozen, in
second 3, at 20,000 requests/s with no slow links. The lost site's users carry on through other sites. The plot is of the
last `site-loss`.

| Experiment | Orphans | The neighbours' near writes, p99 of the worst second |
|---|---|---|
| `site-loss`: 10 nodes at peak; the orphans are written over 5.5 s | The longest wait was 962 (953–965) ms | 6.7 (6.1–9.3) ms |
| `site-freeze`: the same, but they fall silent | 960 (953–965) ms | 8.1 (7.0–8.3) ms |
| `site-loss-sweep`: 20 nodes, so half of peak; every orphan is written within 1 s | All had answered after 1.4 (1.4–1.5) s | **Missed**: 9 to 13 ms for most users, and 12 to 41 for the struck sites' |
| `site-freeze-sweep`: the same, but they fall silent | 1.4 (1.3–1.5) s | **Missed**: 13.6 (12.0–17.7) ms |

In `site-loss` the other region's p99 of each second was 6.0 to 6.9 ms before, and 5.9 to 7.0 after. In the sweeps the
survivors' cores are full. With four nodes a site a freeze took the neighbours to 20 to 45 ms, since a gateway needs 45 ms to
suspect its sibling.

The first orphans answer 20 ms after the members' 900 ms promise ends, so only a shorter lease could meet the aim of 1 s.

## Moves and placement

An object takes 2,000 requests/s while it is moved back and forth. Figures are the most that any request took beyond its
path, in ms. No request failed.

| Move | At a cut-over | At any other time | Bystanders' p99 |
|---|---|---|---|
| 1 KiB, to the next site | 13.3 (10.6–14.5) | 4.6 (2.8–8.5) | 2.7 |
| 1 KiB, across an ocean | 14.4 (7.0–20.4) | 10.7 (8.6–13.1) | 3.0 |
| 64 MiB, to the next site | 9.4 (5.3–15.4) | 4.9 (4.2–5.1) | 3.5 |
| 64 MiB, across an ocean | 14.4 (11.9–16.6) | 8.4 (8.3–10.0) | 3.2 |

`demand` runs for ten minutes on five continents. Each of its three runs had an 8-core machine.

| Demand | Measured |
|---|---|
| Shifts to another continent | Followed in 0.99 (0.80–1.0) s |
| One traveller | Followed after 4.0 (4.0–7.0) requests |
| Even, from five continents | One move at most |
| Nine far snapshot reads for each request at home | No move |

| Seconds on each of two continents | 0.25 | 0.5 | 1 | 2 | 3 | 5 | 10 | 30 |
|---|---|---|---|---|---|---|---|---|
| Mean latency over the best fixed owner's | 1.02 | 1.02 | 1.03 | 1.03 | 0.67 | 0.42 | 0.23 | 0.10 |
| The worst run | 1.02 | 1.05 | 1.06 | 1.05 | 0.73 | 0.44 | 0.23 | 0.12 |

In the model (`cargo run -p roost-core --example placement`), an object with 20 requests/s or fewer **can cost 11 to 19%**,
since twenty short swings are over before it has seen enough to settle.

## An idle node

![An idle node against the size of its cluster](scaling.svg)

| Sites, nodes (`idle-N`) | Seconds to start | MiB | Threads | Links | Percent of a core |
|---|---|---|---|---|---|
| 10, 10 | 1 | 18.6 | 5 | 5.6 | 0.26 |
| 30, 30 | 1 | 18.6 | 5 | 6.5 | 0.23 |
| 240, 240 | 2 | 19.5 | 5 | 7.0 | 0.21 |
| 240, 960 | 3 | 19.5 | 5 | 6.5 | 0.21 |

Each run first writes through every site, and reads that back from the farthest one.

## Separate machines

The on-sale with 1% of links slow, four nodes a site, and each site with its generator on its own 8-core virtual machine.
The machines are joined by user-space tunnels, which take about a core on each at peak. Clients sent each request to its
object's lane (`--by-lane`), unless noted. Each row is one run of 8 s at `cbadb78` (`c7690ee` for ten sites), but for the
three runs at `106a438`.

```sh
roost init --dir bed --topology topologies/world-240.json --test-bed --nodes-per-site 4 --hosts HOST,...
roost bench on-sale --url URL --rate 2000000 --objects 8000000 --by-lane --threads 3 --lead 0.0.0.0:7900 --followers 240
```

| Sites, nodes | Objects | Requests/s | Near write p50 | p99 | p99.9 | Near owner read p99 | For each core |
|---|---|---|---|---|---|---|---|
| 10, 40 | 110,000 | 80,000 (peak) | 4.3 ms | 7.4 ms | 8.9 ms | 5.1 ms | 6,000 |
| 10, 40, any node (four runs) | 110,000 | 80,000 (peak) | 4.3–4.5 | 7.6–8.3 | 9.6–12 | | 4,600–5,000 |
| 30, 120 (three runs) | 1 million | 240,000 (peak) | 5.2 | **10.9** (10.9–11.6) | 13.6 | 8.8 | 5,100 |
| 30, 120, any node | 1 million | 240,000 (peak) | 5.7 | **11.7** | 16 | 9.0 | 4,200 |
| 240, 960 | 4.1 million | 1,000,000 | 5.2 | **18** | 49 | **14** | 4,000 |
| 240, 960 | 8.3 million | 2,000,000 (peak) | 7.1 | **35** | 70 | **30** | 5,300 |

Every request was answered and no answer was wrong: 44 million were checked in the last. Its median node used 38% of a
core and its busiest 90%, and it took 7.9 packets and 1.5 fsyncs a write. A fifth ten-site run through any node, beside a
profiler, had a p99 of 10.3 ms.

**The 10 ms p99 is missed from thirty machines up.** At 2 million requests/s a bare TCP round trip between two machines
took 1.5 ms at the median and 10.6 ms at p99, and most near writes take two. So that network alone is over the target.
Carts had a p99 of 14 ms and sales' objects 36, so the busiest machines add to it.

| A site and one more node freeze, at peak | 30 sites, two runs at `106a438` | 240 sites, at `cbadb78` |
|---|---|---|
| Its 35,000 orphans had all answered, with 1 s of asking | 1.4 and 1.5 s | **2.4 s** |
| The longest wait for one | 1.0 s | 1.6 s |
| The neighbours' near writes, p99 in the next three seconds | **18 and 21**, 14, and 9 to 10 ms | **2.0, 1.6 and 0.9 s** |
| Other regions', p99 of each second | 10–11 ms before, 9–12 after | 34–36 before, 31–35 after |

The neighbours' figure includes the frozen site's own users. At `cbadb78` their client took 1.75 s to leave a silent gateway, and
then sent everything to one node. It now takes about 15 ms and spreads the load, but 240 machines have not been run since.

**Power loss** that drops unsynced writes, on ten machines with one node each at commit `3ba3761`, under `roost bench chaos --outside --rate
10000`: one node, then a site, then all, followed by a silent 15 s partition of two sites from three. No acknowledged write
was lost and no answer was wrong, in 957,000 requests. The longest wait was 0.9 s for the node and 1.3 s for the site. All
served again about 3 s after the restart, and 1.5 s after the partition healed; during it, 18,500 requests went
unanswered.

## Ten times the size, on paper

This is a projection from the runs above to 2,400 sites, 9,600 nodes, 80 million objects and 20 million requests/s. A
node's share of requests, objects and shards stays the same, so the nodes would use about 3,800 cores and 0.9 TiB in all.
What would break, first to last:

| What | Today | At ten times | Needs |
|---|---|---|---|
| The busiest objects, at 2% of requests each | 40,000/s, up to 90% of a core | 400,000/s | Splitting by the tenant (a seat map for each block), since one object is one thread |
| Links, one to each site in use | 240 a node | 2,400, most carrying one request to a packet | Far requests gathered in each region, for all objects and not only hot ones |
| The cluster map, with its matrix of round trips | 58,000 entries on each node | 5.8 million: about 35 MB a node, beyond the idle budget | Coordinates or regions in place of the matrix |
| Calls that ask every node: `status`, `top`, `list` | 960 requests | 9,600 | Gathering by region |

Shards, leases, failover and the directory involve only a site and its neighbours, and do not grow.

## An hour at peak

`roost bench on-sale --rate 10000 --seconds 3600` on five sites of one city, all on one 8-core virtual machine, with one
link in ten slow. One run, at commit `453a2e1`. The objects grow from 40,000 to 490,000.

| | |
|---|---|
| Requests | 36 million, all answered and none wrong; no election |
| Near writes | p50 3.6 ms, p99 6.8 ms, p99.9 9.6 ms. 22 of the seconds had a p99 over 10 ms, the worst 33 |
| A second's p99, median of each five minutes | 6.0 to 6.4 ms for 35 minutes, then 6.8 to 7.1 ms |
| Memory of the five nodes | Not quite flat: 232 to 313 MiB in the first five minutes and 368 to 442 in the last, or 60 bytes for each new copy |
| Disk of one node | Grows with the data, about 6 MiB a minute, to 438 MiB |

## Beside other systems

Each system serves a durable register over HTTP/1.1: a put of 100 bytes, and a linearizable get.

- **A:** one object, all writes, 64 connections.
- **B:** 100,000 objects by a Zipf law of 0.99, a quarter writes, 64 connections. They are created during the run.
- **C:** one connection, all writes.

| System | Shape | Requests/s | p50 ms | p99 ms | For each core (range) | MiB |
|---|---|---|---|---|---|---|
| **Roost**, 5 copies, TLS between nodes | A | 25,584 | 2.3 | 3.6 | 23,395 (21,740–24,506) | 160 |
| | B | 27,144 | 2.0 | 6.3 | **14,214** (10,932–15,104) | 298 |
| | B, best under 10 ms (64 connections) | 25,453 | 2.0 | 6.7 | 13,832 (13,125–14,228) | 311 |
| | C | 1,283 | 0.75 | 1.2 | 1,295 (1,292–1,324) | 105 |
| etcd 3.4.16, 5 members, JSON gateway | A | 13,851 | 4.3 | 9.1 | 1,270 (1,238–1,303) | 610 |
| | B | 14,421 | 4.1 | 11.0 | 1,195 (1,172–1,240) | 519 |
| | B, best under 10 ms (48 connections) | 12,896 | 3.4 | 9.6 | 1,117 (1,051–1,129) | 667 |
| | C | 615 | 1.6 | 2.4 | 190 (189–191) | 313 |
| workerd 1.20261229.1, 1 copy | A | 1,753 | 40 | 67 | 2,473 (2,376–2,483) | 203 |
| | B | 740 | 80 | 178 | 1,148 (1,030–1,199) | 899 |
| | C | 1,237 | 0.76 | 9.2 | 1,826 (1,743–1,866) | 187 |
| Restate 1.8.1, 1 copy | A | 220 | 288 | 322 | 193 (187–215) | 778 |
| | B | 3,426 | 17 | 91 | 351 (345–371) | 1,458 |
| | C | 200 | 4.9 | 9.3 | 225 (210–229) | 762 |
| hyper, in memory, not durable | A | 53,871 | 1.0 | 2.3 | 53,863 (52,399–54,523) | 3 |
| | B | 55,428 | 1.2 | 2.2 | 55,291 (53,327–55,397) | 19 |
| | C | 8,788 | 0.11 | 0.16 | 19,401 (19,049–19,596) | 2 |

On B, Roost does 11.9 times what etcd does for each core, 12.4 times with both under 10 ms, and a quarter of bare hyper.
On C, workerd's one copy is cheaper than Roost's five. The target of 21,500 was set on a machine where etcd does 2,150.

Commit `6b6628e`, one sitting on a Zen 3 machine, with 24 cores for servers and 8 for wrk, one disk and no network delay.
Each row is the median of three closed-loop runs (nine for Roost's B; 6 s for B, 3 s for A and C) after 3 s of warm-up,
with statuses, a read-back and the hot object's version checked. CPU and memory are summed over all server processes. Roost
ran as `roost dev --topology topologies/one-room.json`, with all load on one node. The harness for the other systems is not in
this repository. In one sitting on Zen 5, shape B gave 26,819 for each core (25,670–26,826) at a p99 of
4.1 ms, against 1,788 for etcd and 75,658 for hyper (`78c353c`).

### By protocol and client

Shape B through the Rust client (`register-*`): open loop at 100,000 requests/s to all five nodes, on objects that exist.

| Protocol | p50 ms | p99 ms | Writes' p99 ms | For each core |
|---|---|---|---|---|
| HTTP/1.1 | 0.28 | 1.3 (1.2–1.6) | 1.9 (1.5–2.1) | 18,046 (17,803–19,683) |
| HTTP/2 | 0.31 | 1.5 (1.2–1.6) | 1.8 (1.4–1.9) | 17,473 (17,174–17,966) |
| WebSocket | 0.25 | 1.3 (1.3–1.4) | 1.8 (1.6–1.9) | 19,836 (18,155–20,994) |

The Rust client, with the generator around it, takes about 50 µs of CPU a call. One Node 20 process with the TypeScript client
made 2,200 to 2,300 requests/s with 16 calls in flight, limited by its own CPU at 520 to 560 µs a call (three runs on Zen 3, by
`npm run bench -- ../../target/release/roost` in `clients/typescript`).

### Emulated delay

A read across an emulated round trip of 4 ms took 4.11, 4.18 and 4.21 ms at the median of three runs of
150, with the work at both ends (commit `fe0fbfc`, with the settings that were then kept). The target is 0.2 ms.

## What the slowest writes wait for

The slowest 1% of near writes wait for the network: a third of the slow links are aimed at the busiest sites, and the best
way round adds 2 to 4 ms. The slowest 0.1%, beyond that path, wait as follows in eight seeds of the simulator, which has no
CPU noise (`cargo run --profile sim -p roost-sim --example on_sale -- --rate 20000 --objects 150 --seconds 36`).

| Cause | Share | Median ms | Most |
|---|---|---|---|
| A link has healed, and its detour is still in use | 32 to 68% | 3 to 5 | 19 |
| A follower's link is turning slow, until the others are asked | 18 to 28% | 3 to 5 | 24 |
| A follower's link is slow, and the commit is late | 2 to 29% | 3 to 4 | 8 |
| The client's link is turning slow, until the second copy | 7 to 12% | 7 to 10 | 18 |
| The client's link is slow, and its relay is in trouble | 0 to 8% | 2 to 13 | 21 |

With real processes on a shared machine, waiting for a core or the disk outweighs all of these. The rare near write of 100 to
200 ms is mostly to a seldom-used object that is owned overseas. When a machine is lost, the slowest wait for the election,
about 0.9 s, and then for the backlog, which leaves within 750 ms.

## Recovery and repair

`scripts/drills recovery`: ten nodes with 83,000 objects and no load. Each time ends when a register in every site has shown its
last value and taken a new one, through one gateway. Nodes are killed with SIGKILL, which drops no unsynced write, so these are
times and not a test of durability.

| | Target | Measured |
|---|---|---|
| Every node killed and started again: all healthy | 15 s | 1.2 s |
| `roost declare-lost` of two nodes that a region waits for | 15 s | 0.3 (0.2–0.3) s |
| A node started with an empty disk: healthy | | 1.2 s |
| A dead node: others have caught up in each of its 20 shards | | 13.1 s, of which 10 s is the grace period |

## Many objects

| Target | 40,000 of 100 B | 400,000 of 100 B | 200,000 of 5,000 B |
|---|---|---|---|
| Under 150 bytes beyond its data for each idle copy | **Missed**: 170–209 | 49–57 | 101–103 |
| Resident at rest and under load, MiB | 23–24, 59–68 | 36–38, 138–145 | 35–36, 110–125 |
| Store on disk, MiB | 15–18 | 135–140 | 1,080 |
| Open after a kill, s | 0.05–0.17 | 0.06–0.12 | 0.12–0.32 |
| Confirmed in all its shards, s | 0.7–0.8 | 0.7–0.9 | 0.7–0.8 |
| Cold read, p50 and p99 ms | 0.2–0.4, 0.3–1.1 | 0.2–0.4, 0.4–1.0 | 0.2–0.5, 0.5–1.2 |
| Near writes through checkpoints, p99 under 10 ms | 3.0 · 3.3 · 4.7 | 3.0 · 3.4 · 4.5 | 6.3 · 7.1 · **10.6** |
| Repair of an emptied node, s | 1.0 | 2.1–3.7 | 8.6–12.6 |
| Near writes during it, p99 of the worst second | 7.6 · 7.6 · **13** | 8.2 · 10.0 · **28** | 5.7 · 6.0 · 9.9 |

`scripts/many-objects OBJECTS [--value-bytes N]`: five nodes that each hold every register, at 2,000 requests/s each. Three
runs from before `b48e0af`, each on its own 8-core machine, of which one was about half as fast.

Bytes for each copy are all resident memory above an empty node's, divided by the objects. No data is in memory. At 40,000 objects
about 5 MiB of it is bounded caches and the allocator's own. A cold read follows dropping the store from the
kernel's page cache. The third column has nine times more data than the process has memory, but the machine's memory was not
limited.

A million carts with a pending expiry left an idle node at 0.3% of a core, as before, and took it from 17 to 59 MiB (one
run on ten nodes, on a busy Zen 3 machine, before commit `f7a87e0`).

## Operations

Ten local nodes on `world-10.json`. The first two drills run under the on-sale at 20,000 requests/s with no slow links, and
check every answer.

| Target | Measured |
|---|---|
| Every node restarts in turn with no failed request, and none delayed by over 100 ms | None failed of 400,000 in each run; 7.7 to 8.0 s for all ten. The most beyond the network path was 11 to 14 ms for near writes and 68 to 84 ms for far requests. The slowest request of all took 161 to 164 ms, against 88 in calm. |
| A site is added and another removed under load | In service after 1.1 to 1.5 s; removed in 4.3 to 4.5 s. None failed and no answer was wrong. The slowest request took 165 to 221 ms, and near writes' p99 was 6.1 to 6.3 ms. |
| A million objects are exported and imported, equal, in bounded memory | Equal. Export 11.4 s, import 33.4 s, for 295 MiB. The command peaked at 23 and 36 MiB (22 and 31 MiB for 100,000); the largest node held 357 MiB afterwards. One run, on a busy Zen 3 machine, before `f7a87e0`. |

The slowest requests of a restart are snapshot reads from overseas, which wait for their copy's next update and then
go to the owner.

```sh
scripts/drills restart --seconds 20
scripts/drills resize --seconds 14
scripts/drills backup
```

## The simulator

At `ad1b721` 100,000 seeds passed and none failed, in 567 simulated hours: 72.3 million requests, 25.8 million writes, 1.0 million moves,
5.6 million elections, 662,000 timers, 2.0 million messages, 817,000 runs of effects and 3.8 million watch events.

| Fault | Count | Fault | Count |
|---|---|---|---|
| Crashes | 509,849 | Packets lost | 22,775,468 |
| of which in mid-step | 58,674 | Packets duplicated | 15,917,017 |
| Pauses | 59,819 | Packets reordered | 33,783,300 |
| Slow turns | 607,405 | Partitions | 69,641 |
| Torn or unsynced writes | 74,196 | One-way cuts | 47,118 |
| Slow disk writes | 2,943,811 | Slow links, full networks | 32,427, 59,203 |
| Hung disks | 52,606 | Clock steps | 46,655 |
| Emptied disks | 16,139 | Changes of drift | 344,966 |
| Rolled-back disks | 22,095 | Failed effects | 157,996 |
| Flipped bits | 11,050 | Nodes added, retired, lost | 17,339, 16,735, 16,636 |

`target/sim/roost-sim 950000000 --count 100000`, which takes ten minutes on 22 threads. The 300,000 from 940000000 passed at `d24d11e`,
which differs only in one rule of imports. The [audit](../audit.md) held all its 34 checks at `ad1b721` (seed 201467), and at
`727d4ec` on ten sites, on thirty, and with two nodes to a site.

| Sites | Nodes | All serve after | Links of an idle node | Its packets/s | Orphans answer after | Extra packets for the loss |
|---|---|---|---|---|---|---|
| 10 | 40 | 0.94 s | 4.8 | 26.7 | 0.81 s | 6,330 |
| 30 | 120 | 0.96 s | 4.9 | 26.7 | 0.79 s | 6,687 |
| 60 | 240 | 0.98 s | 4.8 | 26.7 | 0.77 s | 6,372 |
| 120 | 480 | 1.06 s | 4.8 | 26.7 | 0.91 s | 7,158 |
| 240 | 960 | 1.12 s | 4.8 | 26.7 | 0.88 s | 7,058 |

`cargo run --profile sim -p roost-sim --example scale` at commit ed6cdcc, one seed. The loss is a site of four nodes with 400
objects, and one more machine. Packets are counted for 15 s, which includes repair, less those of an idle cluster. Each size
then runs 15,000 checked requests. These are simulated times, which leave out CPU, TLS and process start.

The fuzzers ran for ten minutes each under AddressSanitizer at commit fd10538, with no failure: 19.0 million inputs to the wire
decoder and 1.7 million to the log's.

## Sizing

These follow from the figures above, for cores like Zen 5. Check them on your own machines with `roost bench`.

| For | Allow |
|---|---|
| A p99 under 10 ms | A core for each node, at up to 16,000 requests/s, and as many cores again for the kernel and the network. Halve the rate on Zen 3 |
| One object | 100,000 writes/s from a few sites, with two cores for its node. Split anything busier |
| Memory | 20 MiB for an idle node, 60 to 150 MiB for a busy one, and 60 bytes for each copy. Each object has five copies |
| Disk | About 1,100 fsyncs/s for each node at 2,000 requests/s, and 2,500 at most. One virtual disk gave 30,000 in all |
| The loss of a site | Room on its neighbours for its whole load |
| Near latency | Five sites within about 3 ms of each other around each body of users, on a network whose own p99 is near its median |
