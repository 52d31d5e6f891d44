# Going round slow links

The mechanisms here have since been replaced by [races](paths.md), which keep their lessons.

With 1% of links at 200 ms, a request that crosses one link is slow exactly at p99. Slow links also
change every few seconds, so whatever notices one has to do so within milliseconds.

## Where the second copy belongs

A gateway could send a twin of the request by another way. I did not build that. Its timer would have
to wait out the commit as well as the link, the owner would do twice the work just when it is late, and
every twin turns a cheap refusal into a logged one. So the second copy is a link's affair: parcels are
numbered, the far end drops repeats, and replies, snapshot feeds and replication gain as well.

## Five tactics

Commit `e729060` has them all behind `ROOST_TACTIC`, and `5fca7d4` adds the measurement:
`cargo run --release -p roost-sim --example slow_links`, last at `44961d5`; `on_sale` has since replaced it. Five sites of one metro write to one object for
120 simulated seconds. Every 3 s the link from one of them to the owner turns slow, and 1% of all others.
With no slow link the p99 is 3.9 ms at 50 writes/s and 4.3 ms at 2,000.

| Tactic | p99 / p99.9 at 50 writes/s | at 2,000 writes/s | Packets a write with no slow link, 50 / 2,000 |
|---|---|---|---|
| Always direct | 202.5 / 202.7 ms | 202.6 / 202.9 ms | 9.8 / 5.8 |
| Probe every 100 ms, then detour | 103.5 / 202.1 | 5.6 / 104.2 | 21.5 / 6.0 |
| Hedge each overdue parcel | 20.7 / 32.9 | 23.4 / 114.1 | 9.8 / 5.8 |
| Send everything both ways | 5.8 / 202.2 | 5.5 / 34.5 | 13.9 / 9.5 |
| **Hedge, stay on the detour, probe to return** | 6.2 / 18.3 | 5.5 / 6.0 | 9.8 / 5.8 |

Probing leaves everything slow until the next probe, and pays on healthy links. Hedging alone pays the
timer on every request. Sending twice fails whenever the one relay is slow too. The mix was kept, and
after the changes below (`fc4f24e`) it gives 5.7 / 10.9 and 5.4 / 5.8 ms, at 8.9 / 5.7 packets.

Real processes agreed. On `world-30.json` at 30,000 requests/s (`roost bench aimed`, three runs each on
one 32-core machine that was itself the bottleneck), the object whose client's link is slow had a p99 of
110 to 207 ms with probing (`837870e`) and 25 to 36 ms with the mix (`069a31c`), where all near writes had
26 to 28 ms.

## What the simulator did not show

**Noise starts detours.** On a crowded machine a fifth of all packets were probes or relayed, with no slow
link at all. The simulator's nodes are never late. Now the first copy keeps going direct until the relay
has won, and each false alarm doubles a grace that all links share.

**Detours feed congestion.** With 960 nodes on 60 machines whose networks were full, every link looked
slow: 408 packets for each write, and 70% unanswered until the load ended. I had bounded the second
copies of each parcel and thought that enough. The bound has to be for the node. I reproduced it on 240
simulated sites of two nodes, at 60 requests/s a node, nearly all for cold objects:

| Packets for each request | Before (`38aba89`) | Budget (`045eaea`) | And rationed searches |
|---|---|---|---|
| No cap | 7.7 | 5.6 | 5.6 |
| Each node capped at 500 packets/s | 32.5 | 14.5 | 12.1 |
| of which relayed, probes and echoes | 21.7 | 2.9 | 1.8 |

The cap of 500 is below what the busiest nodes need, and that cluster still did not recover when the load
fell: replication and elections alone then sent over 300 packets/s a node. Under a cap of 1,000 it kept
answering, though extra packets lingered. The machines have not collapsed since, up to 2 million
requests/s.

The first budget made things worse in one way. It rationed the probes that end a detour, so detours
stayed: 4.3 relayed packets a request under the cap of 1,000, and 1.0 once those probes were exempt.

**Three slow links.** One run on separate machines had a p99 of 207 ms for writes. A shard hides two slow
links of four, but aimed and random ones add up to three now and then, and replication took no detour.
That is the likeliest cause, though I could not confirm it on that run. Replication follows detours now.
Its test found two faults that requests had suffered from too: a second copy that came late by a slow relay
drew the peer onto that relay, and a link gave up when its relay turned slow. And three relays were too
few, because the best ones are the owner's nearest neighbours, whose links are slow together.

## Packets

A mixed load on ten sites of four nodes (`--example packets`, at the commits named), in packets for each write:

| | |
|---|---|
| Every request by its lane, every parcel acknowledged within 3 ms (`069a31c`) | 10.6 |
| Replies acknowledged lazily | 10.4 |
| And nearby nodes reached directly (`a5d1bc6`) | 8.9 |

I expected more of the first change and less of the second. Lanes are meant to fill batches, but at 2,000
requests/s a node there is nothing to batch, and the extra hop is pure cost. Only a heavy flow takes its
lane now.

Counted by kind (`--example on_sale`, world-30 at peak), little of what is left belongs to this layer:

| For each write | |
|---|---|
| Entries, and followers' acknowledgements | 4.45 |
| Requests and replies, those of reads too | 2.20 |
| Snapshot feeds | 0.51 |
| Heartbeats and news of commits | 0.15 |
| Detoured | 0.16 |
| Lone acknowledgements | 0.03 |
| Probes and echoes | 0.01 |

I had also suspected the links' timers. On ten sites, 221 of 667,000 wake-ups were the router's and did
nothing, since an acknowledgement removes its timer before it fires.

Lone acknowledgements matter only on quiet links, when a commit takes over 3 ms. Letting a write's wait
6 ms (`3017c89`) saved 0.14 of 20 packets a write at 100 requests/s a node. It also raised the p99.9 from
14.5 to 17.4 ms, because a slow link is noticed that much later, so it was removed.

## What the slowest requests wait for

On world-30 the p99 of near writes was 9.4 ms, against 6.4 on ten sites, and the slowest took 200 ms. I
expected poor detours. The simulator, which has no noise, gave the same 9.1 to 9.4 ms, but only 1.4 ms
beyond the path. So the bench now reports the best path too. One seed of `SITES=30 scripts/bench on-sale`,
with its data on tmpfs:

| Near writes | p99 | p99.9 | Slowest |
|---|---|---|---|
| No slow link: time | 7.2 ms | 9.0 | 153.6 |
| its best path | 6.4 | 6.5 | 152.7 |
| 1% of links slow: time | 9.0 | 11.1 | 153.3 |
| its best path | 7.9 | 8.1 | 152.7 |
| beyond that | 2.0 | 4.4 | 14.7 |

**The slowest 1% wait for the network.** Three of the five metros have near paths of over 6 ms. A third of
the slow links are aimed at the busiest sites, so over 1% of all writes have a slow link to their owner,
and the best way round adds 2 to 4 ms. The same holds for `bench aimed`. Its client's best path is up to
7.5 ms over six hops, and its p99 is 8.5 to 8.6 ms on this machine, and 6.7 with a seed that picks closer
sites. Only a shorter path can lower these, such as followers that acknowledge straight to the gateway.

**The writes of 100 to 200 ms do not wait for a link at all.** Their best path is as long. They go to
seldom-used objects whose few recent requests all came from one overseas site. By the definition those
are near, and the object has not moved for so little.

**The slowest 0.1%, beyond their path,** in eight seeds of the simulator (`--rate 20000 --objects 150
--seconds 36`):

| Cause | Share | Median | Most |
|---|---|---|---|
| The link has healed, and the detour is still in use | 32 to 68% | 3 to 5 ms | 19 |
| A follower's link is turning slow, until the others are asked | 18 to 28% | 3 to 5 | 24 |
| A follower's link is slow, and the commit is late | 2 to 29% | 3 to 4 | 8 |
| The client's link is turning slow, until the second copy | 7 to 12% | 7 to 10 | 18 |
| The client's link is slow, and its relay is in trouble | 0 to 8% | 2 to 13 | 21 |

Probing a busy detour every 20 ms, not every 500, gained less than I expected on the first row: the p99.9
went from 3.4 to 3.1 ms. A simulated link keeps its order, so it stays blocked for 100 ms after it heals.
Over 15 ms takes a relay that is slow too. The simulator's rare 100 ms had two causes, both removed:

- Replies are not watched. If a link turned slow between a request's acknowledgement and its reply, and
  no other request followed, nobody noticed. Watching every reply would cost an acknowledgement each, so
  the asker checks a link that stays quiet for 10 ms.
- When a detour ended, the parcels still on it were judged by the direct round trip, and so began another
  detour. That link flapped, and a reply left on a slow relay was acknowledged with later parcels. They
  are now sent again by the new path. My first guess, that the two ends had chosen different relays,
  changed nothing.

With real processes, noise on the busy nodes outweighs all of these. Of 3,600 near writes that were over
3 ms beyond their path in one run, about 3,000 had no slow link to their owner.

## Long links

Links over 20 ms did not hedge, since a second copy takes two round trips, which is about the 200 ms
that it would avoid. That is true of the first request, but the detour serves all that follow. They now
hedge like the rest, with one more rule: the slow first copy still wins the race, so an acknowledgement
that is 20 ms late does not count. In the simulator, far requests beyond their path:

| | p99 | p99.9 |
|---|---|---|
| Ten sites, before | 10.7 ms | 131 |
| after | 2.3 | 19 |
| Thirty sites, before | 5.6 | 109 |
| after | 5.1 | 24 |

A link with one request in some seconds gains nothing, as every request is its first.

The bench's far p99 on world-30 did not move from 107 ms, and we had blamed the wrong thing for it. It is
108 ms with no slow link. Of 5,712 far requests that were over 15 ms beyond their path, 5,699 were a site's
first for that object, and went by way of its registrar.

## A node that is itself behind

Nodes capped at 500 packets/s had not recovered from overload. I put the cap back for an experiment: 60
sites of two nodes, with requests for cold objects. This layer started the collapse, at a load that needs
under 40% of the cap. One central node's queue reached a few milliseconds. Each of its hundred peers then
found its own link slow and spent its own budget on it, and every second copy and probe had to be
answered through that queue. A budget for each sender does not protect the receiver.

| At 15 requests/s a node, in the sixth second | Answered of 1,800 | Packets a second, each node |
|---|---|---|
| Before | 715 | 686 |
| With no second copies at all | 1,796 | 189 |
| A failed second copy doubles the grace, and a mean of all links' lateness sets its floor | 1,351 | 457 |
| The backlog in place of that mean, told to peers | 1,577 | 339 |
| And no probes or second copies above 20 ms of backlog | 1,781 | 222 |
| **But still the probes that end a detour** (`642c5ed`) | 1,817 | 220 |

The backlog is a minimum over six sites, because a mean cannot tell one busy slow link from a slow node.
Without the last row's probes, detours stayed and overloaded their relays, a mistake that I had made once
before. At 22 requests/s the central nodes pass the cap with no second copies too.

**It still did not recover once it had collapsed.** Half a minute after
the load fell, a node sent 450 packets a second: 280 for elections, 60 in search of leaders, 55 lone
acknowledgements and 20 probes and echoes. Longer pauses between elections, up to 4 s, did not help. They
let candidates win, but no lease of 800 ms survives a queue of a second, so the elections went on. The cure is
in [full-networks](full-networks.md).
