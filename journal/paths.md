# One distance, and races for the next hop

The rough on-sale showed that a link which is always poor was used as it was: 21 ms between two sites that are 4 ms apart
through a third. A link went round only when it was later than the topology said, and members were chosen by raw round trips.
Poor links alone cost the release 1.9 to 2.6% of near writes. Figures are from the simulator unless they say otherwise.

## Distance

The map now holds a next hop for each two sites, and its round trip is that of the best path with one relay.

**A relay must save a quarter.** Even on the smooth `world-240.json`, 62% of pairs have some quicker relay, and 26% one that
saves an eighth. Taking those would double their packets for little.

**An old cluster switches by an amendment.** Founders and heirs follow from distances. A node that was down during the upgrade
applies earlier amendments with the new build, and must come to the same founders as its peers did with the old one. On real processes, a cluster of six whose owner had three links
of 40 ms wrote in 41 to 42 ms with 059df00, and in under 8 after the upgrade, with a debug build.

## Races

The old link judged paths by acknowledgements that had to return by the way that they came, so both ends had to agree on a path.
That took trials, probes and echoes, a rule for long links, and a rule for answers. Now the receiver says which of two copies
came first. A hedge and a probe are both such races, and each direction chooses alone.

| | 059df00 | With races | With [reports of slow links](refuges.md) |
|---|---|---|---|
| Path mechanisms | 16 | 12 | 14 |
| Named constants in `route/link/`, without the pacer and tests | 42 | 33 | 34 |
| Named constants in all of `route/`, which other work changed too | 86 | 76 | 71 |

Gone are the rule for long links, answers that follow questions, sluggish links, the shared grace, the allowance for a late timer, and the survey of
troubled links. New are the planned path and the second relay. The other ten are below. Three new constants are outside `route/`.
The trial and the report came later, with three more constants outside it, and five for the choice of a leader. [What they are worth](refuges.md#what-was-built) was measured then.

Each was switched off in turn just after `b74cb60`, on `rough-30.json` at 6,000 requests/s for 30 s, one seed. The shares are the misses of 10 ms
whose cause is a poor link, a slow link, its onset, or "other".

| Without | Near writes, % | Owner reads, % | Otherwise |
|---|---|---|---|
| Nothing | 1.83 | 0.45 | p99 13.0 ms, 15.0 packets a write |
| Hedges | 4.41 | 1.38 | p99 204 ms |
| Probes | 4.71 | 1.12 | Each lost packet leaves a detour behind |
| The planned path | 1.93 | 0.50 | Races find most relays by themselves, at the first requests' cost |
| Second copies of replication | 1.89 | 0.45 | In a metro of three, the entry that meets a slow link took 78 ms with the old link, and now under 12 |
| The peer's race of the way back | 1.87 | 0.48 | |
| The second relay | 1.82 | 0.46 | Nothing here. On `rough-240.json` it took owner reads behind slow links from 0.20 to 0.01% |
| The check while a reply is awaited | 1.81 | 0.45 | Nothing here, and 0.1 packets a write less. It bounds a rare reply that would wait out the slow link |
| The budget | | | A surge on a full network costs 95 to 149 of 160 shards their lease, against none |
| Allowing for the backlog | | | Little in those two trials; [slow-links](slow-links.md#a-node-that-is-itself-behind) has its case |

A link's own lateness, suspicion and silence were not switched off. The last two are the failure detector.

## Two paths at once

Commit `277f408` sends everything on a short link by two paths. In the same run it cost 46.7 packets a write against 15.0, and 2.11% of
near writes missed against 1.83. Onsets fell from 0.058 to 0.034%, and "other" did not fall. The likely reason for the loss is that
links which carry three times the packets are paced, and are held up by more lost ones. Halving the wait for an acknowledgement gained
0.06% for 0.07 packets, which one seed cannot tell from noise, and was left out.

## What full networks taught again

The first version lost leases in a surge, for three reasons.

- The peer followed a hedge for free, and 48 hedges could leave at once. Now both ends pay, and 12 can. With 24 no lease was lost in eight
  seeds, and with 48 some were in all. That does the work of the shared grace. Sharing a failed hedge's lateness among all links was tried, and did not help.
- A follower's last message may be acknowledged seconds later, on a ride. Such round trips were on time, and hid from the backlog a queue of
  600 ms. I first blamed detoured heartbeats, and sending those direct changed nothing.
- Watching every heartbeat finds a slow link before a quiet node's write does. But heartbeats leave in bursts, which a narrow network makes late,
  and an idle cluster took 7 to 9 s to recover where it had taken 4. It was worth 0.02% of near writes. Only relayed heartbeats are watched now.

## What is left

At `6e9caf0`, 5,000 requests/s for 24 s, three seeds, the same four causes in % of near requests. A run has only a few hundred refusals.

| | Writes | Refusals | Owner reads | Writes: all but `slow link` |
|---|---|---|---|---|
| `rough-30.json` | 4.81 · 2.77 · 1.26 | 7.69 · 2.49 · 3.57 | 1.54 · 0.55 · 0.34 | 0.21 · 0.15 · 0.14 |
| `rough-240.json` | 0.57 · 0.06 · 0.06 | 0.85 · 0.43 · 0.00 | 0.02 · 0.00 · 0.01 | 0.06 · 0.04 · 0.01 |
| 60 drawn sites | 6.12 · 1.90 · 0.03 | 15.00 · 3.47 · 0.00 | 2.37 · 0.55 · 0.00 | 0.31 · 0.04 · 0.02 |

So the aim of 0.15% in all is missed wherever slow links are aimed at a small metro. Those that I traced are steady, not onsets. When an owner's two nearest
links are slow, the best way round can itself take 10 ms or more: from iad3 to iad2 on `rough-30.json` it is 10.2. No path mends that,
only [another leader](refuges.md).

On the smooth `world-30.json` at 10,000 requests/s, with only the link exchanged, two seeds gave a p99 of 6.29 and 6.75 ms against 6.32 and 6.73,
at 12.22 and 12.09 packets a write against 12.30 and 12.16.
