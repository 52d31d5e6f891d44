# Lease lengths, succession and handover

These were reasoned out and then checked in simulated time. Only the heartbeat's audience was compared.
Busy shards have since been given [shorter promises](short-promises.md).

## Three numbers that pull apart

An idle node should cost under 0.5% of a core, a lease should survive two lost renewals, and failover
should take about a second. Surviving two losses needs a lease of three heartbeats and a round trip, which
may be 200 ms. Failover needs the promise, a ninth longer than the lease, to end before 1 s. That leaves
little choice: heartbeat 200 ms, lease 800, promise 900.

At first every heartbeat went to all four followers, and 240 idle nodes on a busy machine cost 0.5% of a
core each, which is the limit. A lease needs only two, so the others now get every third, which is still
within their promise. With 120 idle nodes for 10 s (`SITES=30 NODES_PER_SITE=4 scripts/bench idle`, one run
each, on a busy machine):

| | Packets a second from each node | CPU of a node |
|---|---|---|
| To all four (commit fff45a2) | 39.6 | 0.36% |
| To two, and all at every third | 26.6 | 0.29% |

The price is that those two miss a dead leader first, and poll in vain until the others' promises end.

A broken connection does not shorten failover. It does not prove that the leader has stopped answering
reads.

## Spreading a dead node's shards

Ranked timeouts alone do not spread them. Under load only the two followers that get entries first have
the whole log, so they win whatever their rank. Two rules mend that. A member that refuses a poll for a
short log stands within a few milliseconds, without waiting for its turn. And every leader hands over to
any fit member that is ahead of it in the succession, so the shards settle on four successors within
another second. The same rule is the handback to the anchor, and there is no other.

Only near members take turns at the head of the succession. In a metro of three sites the other two
members are far away, and spreading to them would cost every orphan that distance.

## Handover without an aborted state

The usual transfer gives up the lease first and may then fail, which leaves a leader that cannot read and
needs a new term. Ours drains first, with the lease still held, and gives up only when the heir has
everything. A drain that stalls is simply dropped. After that point the old leader is an ordinary member,
and its `Release` both frees the followers from their promises and tells the heir to stand.

Every leader that steps down sends the same `Release`. That matters for one that can send but not hear:
its heartbeats would otherwise keep the followers bound for 900 ms after it gave up.
