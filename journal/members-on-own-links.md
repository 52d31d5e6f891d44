# A third look at the rough on-sale: members, replies and reports

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

**Problem.** On `rough-30.json`, 0.8 to 3.1% of near writes missed 10 ms avoidably. The target is 0.5, and **it is still missed**. [Two earlier looks](rough-misses.md) had found leaders near their best, and most misses on paths of over 7 ms.

The commit "Try members on links of their own, earlier replies and other rankings of leaders" has every variant but the last rule below. Dots part runs.

## What the misses were

I grouped four simulated runs' misses by spell, gateway, owner and slow links. Of 1,393 among 90,000 writes:

| Cause | About | |
|---|---|---|
| `tyo2` has lost both other Tokyo sites, or they each other | 630 | Its path is 8.1 ms over four links. Jitter and a sync take the rest, whoever leads |
| A European site has lost two links, and with them *three* members | 200 | `par2` reaches its member `par1` through `par3`. The floor is 5.4 ms, and we took 7.2 to 7.8 |
| A path of under 7 ms | 220 | A lost packet, a hedge or a handover |
| An ocean away | 120 | An object that had yet to follow its users |
| Other paths of over 7 ms | 220 | Mostly a few users at the edge of a sale's reach |

The second row was new. A shard is built to hide two slow links of four, but members were chosen by their best path, which may cross another member's link.

## The remedies in the simulator

Three parts of the topology, with its model of CPU, at 200 requests/s a site for 30 s. Four in five slow links were aimed, so the figures are far worse than a whole run's. Avoidable misses of writes in %, on two seeds.
Each row adds to the last bold one. Differences under a tenth of a figure are noise.

| | Europe | Japan | Eastern US | |
|---|---|---|---|---|
| None | 2.27 · 3.60 | 8.60 · 9.70 | 1.21 · 1.41 | |
| **Members with links of their own, handovers announced, and a leader that syncs at once** | 1.59 · 1.88 | 8.03 · 9.29 | 0.81 · 1.04 | 2% more syncs |
| **Leaders ranked by every way that a gateway must hear** † | 1.50 · 2.10 | 7.14 · 8.23 | 0.97 · 1.28 | |
| The two nearest stay members, even by a relay | 2.06 · 2.70 | | 1.06 · 1.18 | Lost |
| Objects placed by three hops | 1.89 · 2.09 | 7.10 · 8.25 | 0.87 · 1.16 | Lost for the third time |
| Spare followers served every 100 ms, not 20 | 1.66 · 2.08 | 7.54 · 8.45 | 0.89 · 1.11 | See [the cost of a round](cost-of-a-round.md) |
| **The reply leaves with its entry** | 1.44 · 2.12 | 7.02 · 7.86 | 0.88 · 1.09 | Under 1% more packets |
| Handovers not announced after all | 1.68 · 2.44 | 7.45 · 8.25 | 1.03 · 1.14 | So that gains about a tenth |
| A third follower from 3 ms, not 4 | 1.60 · 2.02 | 7.03 · 8.46 | 0.87 · 1.15 | Lost |
| A third follower up to 9 ms, not 8 | 1.48 · 1.98 | 6.61 · 8.37 | 0.94 · 1.00 | Kept, though within the noise |
| **Without the changes marked †** | 1.40 · 1.89 | 6.94 · 8.68 | 0.93 · 0.97 | As built |

† That row also had a margin of 4% for a handover, counts of users that outlive a term, and no assumed users. I expected most from those. With a margin of 1.5%, the old and the new leader
had different counts and passed the lead to and fro, and reads' misses in the eastern US rose from 0.27 to 0.53%. All rows but the first also started syncs early on a node with one thread, which was not kept.

- **Members.** Sites within 6 ms by a direct link go ahead of those behind a relay. On a calm network that costs `par2`'s own writes 1 ms, and `par1`'s 1.6. The trial's limit was 7 ms, where a calm write would itself be at risk.
  It changes the map, so it waits for `finish-upgrade`.
- **The reply** used to wait for the leader's sync, and stood for it. Now the leader reports like any member, so where followers race no one disk is needed. The [model](three-hops.md#the-model) always allowed that. It needs no new message:
  the reply names a leader that is no voter, which 0.2.0 does not count either. On five separate machines at peak, taking turns by the second, it and the prompt sync took p50 / p99 from 6.15 / 15.6 ms to 6.07 / 14.3, with errors of 2.5 and 7%.
  The floor was 4.2 / 11.5 and 3.8 / 10.0. Three hops for every write, a race of all four at all times, and a sync that ends a rest added nothing there.

## Two nodes a site

A drawn topology with two nodes a site had writes of 104 ms all through a spell: one way over a slow link. There are four links between two such sites, each had to find out for itself, and one that carries only replies never does.
Now a link leaves its path as soon as a neighbour's report says that it is slow, unless it has chosen that path since. Races bring it back as before.

Simulated at 4,000 requests/s for 30 s, seeds 71 and 72, on topologies from `scripts/draw-topology --sites 30`. Avoidable misses of writes in %, and their p99:

| | Before | With the remedies above | And this rule |
|---|---|---|---|
| From seed 6611, one node a site | 0.31 · 0.27; 7.5 · 33 ms | 0.31 · 0.32; 7.2 · 32 | |
| From seed 6612, two | 0.76 · 1.01; 8.7 · 10.0 | 0.74 · 1.13; 8.7 · 12.6 | 0.60 · 0.74; 8.4 · 9.1 |

The 33 ms are unavoidable misses, 1.2% of that run. So the first remedies gain nothing on these topologies, and on parts of `rough-30` this rule gains nothing.
A story then showed that the owner's sibling was not told, so reports now go to all nodes at both ends. The table was made before that.

## Real processes

Thirty nodes on a 32-core machine, `--rate 10000 --seconds 30`, seeds 7301 to 7303. *Before* is the trial with its switches off. *After* is `ee74da97`, which has other work too and lacks the last rule.
The host withheld processor time from the first two runs before, and the first after.

| | Before | After |
|---|---|---|
| Near writes' p99, ms | 12.4 · 9.8 · 9.7 | 12.1 · 9.4 · 9.8 |
| Avoidable misses of writes, % | 1.95 · 0.86 · 0.82 | 1.61 · 0.57 · 0.82 |
| Of refusals | 2.9 · 1.6 · 0.7 | 2.2 · 1.2 · 0.7 |
| Of owner reads | 0.97 · 0.42 · 0.44 | 0.70 · 0.30 · 0.43 |

## What is left

Missed writes in those three runs after, of 55,000 each:

| Least network time by the owner | | |
|---|---|---|
| Over 9 ms | 457 · 30 · 41 | One object's users are cut off from each other, so any leader fails some. The floor gives each request its own owner |
| 7 to 9 ms | 67 · 55 · 59 | |
| Under 7 ms, in a spell's first 0.3 s | 87 · 32 · 47 | Hedges and handovers |
| Under 7 ms, later | 152 · 112 · 184 | By their size, mostly lost packets. One holds up all that is behind it, and detours crowd onto few links |
| An ocean away | 89 · 74 · 96 | |
| The generator was late | 44 · 16 · 26 | |

The last four rows alone are 0.4 to 0.7%. To get under that would take links on which one loss does not hold up other packets, and objects that follow a few users sooner. On drawn topologies the latter is over half of what is left.
