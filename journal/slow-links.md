# Going round slow links

With 1% of links at 200 ms, a request that crosses one link is slow exactly at p99. Slow links also
change every few seconds, so whatever notices one has to do so within milliseconds.

## Where the second copy belongs

A gateway could send a twin of the request by another way. I did not build that. Its timer would have
to wait out the commit as well as the link, the owner would do twice the work just when it is late, and
every twin turns a cheap refusal into a logged one. So the second copy is a link's affair: parcels are
numbered, the far end drops repeats, and replies, snapshot feeds and replication gain as well.

## Five tactics

Commit `e729060` has them all behind `ROOST_TACTIC`, and `5fca7d4` adds the measurement:
`cargo run --release -p roost-sim --example slow_links`. Five sites of one metro write to one object for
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

A mixed load on ten sites of four nodes (`--example packets`), in packets for each write:

| | |
|---|---|
| Every request by its lane, every parcel acknowledged within 3 ms (`069a31c`) | 10.6 |
| Replies acknowledged lazily | 10.4 |
| And nearby nodes reached directly (`a5d1bc6`) | 8.9 |

I expected more of the first change and less of the second. Lanes are meant to fill batches, but at 2,000
requests/s a node there is nothing to batch, and the extra hop is pure cost. Only a heavy flow takes its
lane now.

Links over 20 ms do not hedge. On an ocean link that carries one request now and then, a hedge takes two
round trips, which is about the 200 ms that it would avoid.
