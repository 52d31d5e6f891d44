# Owner reads rest on a roll call

A lease is a claim about clocks, and [a hypervisor can stop them all](bugs/k9-hidden-pause.md). The brief's linearizability has no such exception.

| Option | |
|---|---|
| Notice the pause better | A node whose clocks stood still, and that has had no packet, is in the state of one that was never paused. |
| Log every read | Right, but each costs three syncs. |
| Time the lease from the followers' reply | Stale reads with no pause at all. |
| A counter in each heartbeat | Right, but a change of the wire, so it would wait for `finish-upgrade`. |
| **A quorum acknowledges a later message** (built) | Acks already echo the sending time of the leader's latest message. Used only as an order, that is the counter, and d031bd6's followers give it. |

"Later" means later than the last flush before the read's turn, not later than the turn. A stopped clock gives a flush before the pause and a read after it the same
time, so the comparison is strict, and a flush at that very instant waits a nanosecond.

A read that has seen a write in flight used to take the commit's three hops. It no longer does: the followers may have synced that entry before the read was made. Reads later got [three hops of their own](reads-in-three-hops.md).

## What went wrong

At first a late roll call always went to all four followers. On a full network every one is late, and `a_cluster_that_lost_every_lease_to_a_full_network_recovers_under_load` failed, with one shard of 160 still
without a lease. A leader that knows its network to be full now asks only two. That story has little slack, though: on eight other seeds, one had a shard left at the second that it checks.

## Snapshots

We tried the same for snapshots. Each read waited until one of the two nearest sites had answered a ping, and went to the owner if that peer's clock was ahead. The story of the hidden pause then held.
We did not keep it. No read is then local, a node that is cut off answers none, and the case stays open for watches, for proofs that a paused node passes on, and for a witness that was paused too.
Closing all those takes a quorum of the object's own shard, which is an owner read.

## What it costs

`simulated_sale --seed 1 --rate 5000 --seconds 8` on thirty sites, one run each. The simulator's CPU is a model, and at this low rate few reads share a roll call.

| | Lease | Roll call (built) | And a ping for snapshots |
|---|---|---|---|
| Near owner reads, p50 and p99 in ms | 0.0, 4.6 | 2.6, 6.8 | 2.6, 6.8 |
| Snapshot reads | 0.0, 4.0 | 0.0, 6.6 | 1.9, 9.3 |
| Near writes | 3.0, 5.6 | 3.0, 5.7 | 3.0, 5.7 |
| Packets for each write | 18.5 | 24.5 | 31.5 |
| CPU for each request, in µs | 912 | 1,081 | 1,270 |

Snapshot reads pay a little, since some go to the owner. Where a shard's second-nearest member is far, owner reads are now as slow as writes: a model tester measured 77 ms in a metro of two sites, where d031bd6 took 2 ms (`home-reads-cross-metros`).
