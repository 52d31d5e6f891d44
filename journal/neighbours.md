# Nodes keep lists of the objects near them

The lists have since become one table, which also serves far objects: see [regional-directory](regional-directory.md).

## The problem

A gateway with no hint and no replica asked up to five *witnesses* where the object was, and waited up to 9 ms for them. That took a near
write past 10 ms, and delayed every first touch and every cold far request for nothing. [Introductions](introductions.md) spared the
second site to use an object, but never the first, which for a cart is usually the only one.

## Options

| | | |
|---|---|---|
| Witnesses and introductions | Two mechanisms, and a round trip | As in `7e01f72` |
| Introduce each arrival, into the cache | At the target's scale a metro has several times the objects that the cache holds, and a restart forgets them. So witnesses would stay | On paper only |
| Send the request itself to the witnesses | No state, and about 1 ms. But five copies of each cold write, each of which must be answered before the gateway may say `not_applied` | On paper only |
| Each shard lists its objects for its neighbours | A row for each object away from its registrar, and 6 to 12 bytes in each neighbour | Built, `07ba50d` |

We had turned lists down before, since each new leader would have to scan its objects. As rows of the shard they need no scan, and any
member can serve a page. They have no sequence numbers and no news of departures: one fetch every ten minutes covers restarts, losses,
failovers and leaks, and a wrong entry costs a short hop.

## Mechanisms and constants

| | Before | After |
|---|---|---|
| Mechanisms of lookup | 6: the cache, replicas, a registrar in the same site, witnesses, introductions, a lost registrar's followers | 5: the cache, replicas, a registrar in the same site, lists, a lost registrar's followers |
| Their constants in `route/` | 5: the cache's size, five witnesses, their head start, two followers, two wrong hints | 4: a table's size, the time between fetches, two followers, two wrong hints |
| Their constants elsewhere | 2: the pace and burst of introductions | 4: the radius, a page's size, the pace of bulletins, and that on a full network |

So `route/` has one constant fewer, and the whole has one more. Each part was then switched off in the simulator at `964496d`: the rough
on-sale on a drawn topology of 60 sites, 4,000 requests/s for 20 s, one seed. Misses are those labelled unborn, cold lookup or stale hint.

| Without | Near writes that miss | Owner reads | Packets a write |
|---|---|---|---|
| Nothing | 0.21% | 0.12% | 20.8 |
| Lists | 1.49% | 1.36% | 20.6 |
| Replicas | 2.69% | 2.75% | 21.3 |
| Caching what replies say | 0.21% | 0.21% | 21.5 |

The cache is mostly for far requests, which these shares leave out. Without the followers, a cold far request waits for its lost
registrar's election, and without fetches a restarted node goes by the registrar: a story fails for each. The rule for a registrar in the
same site saves reads of the store for minted ids, and was not measured. The smooth on-sale on 30 sites sent 14.00 packets a write, and
14.07 with neither lists nor reservations.

## What is left

The same runs on other topologies and fresh seeds, as shares of near requests:

| | Writes | Owner reads | Refusals |
|---|---|---|---|
| `rough-240.json` | 0.07 · 0.12% | 0.05 · 0.06% | 0 of 127 · 1 of 160 |
| `rough-30.json` | 0.29 · 0.20 · 0.20% | 0.15 · 0.18 · 0.11% | None |
| Drawn, 30 sites | 0.01% | 0.03% | None |
| Drawn, 60 | 0.21 · 0.02% | 0.12 · 0.02% | None |
| Drawn, 120 | 0.22% | 0.11% | 1 of 126 |

These labels come before "slow link" in the benchmark's order, so a site's first request over a slow link counts here though it went
straight to the owner. In each run over 0.12%, three quarters or more of them took under 40 ms, within 1.5 s of a miss between the same
two sites that was put down to the link. All others together are at most 0.08% in any run. Most of those were sent before the news could
come: through another site just after a birth, or while the request that draws the id from a stray was still crossing.

## What went wrong

- **Bulletins to all neighbours at once** were a burst of dozens of packets. On nodes capped at 500 packets/s the p99 after a surge rose
  from about 30 ms to 110 to 230. They now go to one neighbour at a time.
- **Members were left out,** since they have replicas. But one whose cache pointed abroad never looked there, so they hear of moves.
- **A replica of the registrar was trusted before the lists.** It hears of a move an ocean later, and sent part of a rush back overseas.
