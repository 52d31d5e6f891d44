# A first touch reserves its id

## The problem

An id that had not been written lived at its registrar, which for a plain id is anywhere. Every read of an empty cart crossed the
world, and so did the first write after them. A keyed write that changed nothing left an empty object there. In the
[rough benchmark](rough-benchmark.md) that alone made 13 to 16% of near owner reads miss 10 ms, and over 2% of near writes.

## Options

| | | |
|---|---|---|
| The registrar leases "it is absent" to a gateway | No write for a read. But the first write still crosses, a write from elsewhere waits for the lease, and it would rest on a clock | On paper only |
| The registrar hands the id over as an empty object | Two commits for the first read. Moves, failover, versions, mail and retirement are those of any object | Built, `7e01f72` |

A reservation is one more row, since the header's encoding cannot change. The reply waits for the registrar's commit, so that it can
name the record that carries the id, and the next request waits for that record and not for an ocean.

**The bound** needs no count. Each grant, renewal and move spends from a node's 1,000 a second and buys five minutes, so there are at most
301,000 for each node. A limit on grants alone would not do, since readers could keep old ones alive. The bound is the cluster's: a
flood through one site puts them all in that site.

**A stray** loses the id to the next far caller by a majority vote in which the first touch has no say. Three moves are the most, or an id
that two continents poll would never rest.

**After a restore** an unborn id reads at the new version floor, but a reservation from before it kept version 0. An empty object now
rises to the floor at its next request, and no snapshot copy answers for it until then.

## Figures

The simulator at `964496d`, with one part switched off at a time: the rough on-sale on a drawn topology of 60 sites, 4,000 requests/s
for 20 s, one seed. Misses are those labelled unborn, cold lookup or stale hint. [neighbours](neighbours.md) has other topologies.

| | Near writes that miss | Owner reads | Packets a write | Syncs a write |
|---|---|---|---|---|
| As built | 0.21% | 0.12% | 20.8 | 5.28 |
| No reservations | 2.37% | 12.31% | 20.1 | 4.90 |
| They do not follow | 0.21% | 0.15% | 20.8 | 5.27 |
| The channel removes acknowledged records in entries of their own, as before | 0.21% | 0.11% | 21.4 | 5.58 |

So short a run hands nothing back. After 380 s at 1,000 requests/s on `rough-30.json`, reservations took a write from 20.1 packets to
21.9, and from 5.17 syncs to 5.98. At these rates few entries share a packet or a sync. The peak was not measured.

## What went wrong

- **A surge of strangers on a full network lost leases.** On a quiet cluster a reservation costs as many packets as a first write. With
  nodes capped at 500 packets/s, a pause of 5 s after congestion was not enough: six seeds of ten lost a lease. A slow start of the
  allowance (`7e01f72`) made that none. Once near registrars reserved nothing and links were rebuilt, none of twenty runs lost a lease
  without it, and it made some ids pay twice, so it went (`baff958`). The pause stays: without it the p99 after a surge on 30 sites was
  350 to 530 ms, against 70 to 130. The surge's first second is still slower than with no reservations, 740 to 870 ms against 380 to 490.
- **Reserving next door saved nothing.** In one room, where a fifth of the requests read absent ids, it cost a quarter more packets and
  syncs. An id whose registrar is near now stays there (`763713f`). That in turn left reads at 11 to 16 ms while the link to that
  registrar was slow, so the gateway says when it is.
- **One read could put an id out of reach,** if it came through a site that had lost its quorum. The gateway now vouches for its site.
