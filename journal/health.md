# Serving means able to commit

**Problem.** `roost status` said that every shard served through 39 s in which one could not commit. It asked whether the leader held its lease,
and a member that is being sent a copy still answers heartbeats. `/healthz` asked only whether the node was confirmed, which stays true when three
others die, and between two copies that both come too late. `roost drain` asked only whether the node led anything.

**Chosen.** Each question is answered by whoever knows.

| Question | Answered by |
|---|---|
| Can the shard commit? | Its leader: it has the lease, three current copies on each side of a membership, and no write 2 s old. Each message to a follower says so, in the bit that used to mean "leased" |
| Is this node caught up? | The node: within 2 s it had all that its leader had announced as committed |
| Is this node heard? | Its leaders, in each message. Without that, a node that could hear but not speak stayed healthy for 3.2 s under writes, and for as long as its shards were idle |
| May this node stop? | The command, from every node's report. A copy counts only if the leader and the member both say that it is current, since a leader takes a second to miss one |

**Considered, and not built.** A probe write would prove the most, but would keep every idle shard syncing. The age of the oldest write alone says
nothing of a shard that nobody writes to.

**A handover does not show.** It leaves all five members without a leader for a few round trips, and a load balancer must not drop them for that.
So `/healthz` stays 200 for 0.6 s after the last heartbeat at which all was well. `roost status` and `roost_shards_stopped` have no such grace.

**Drained nodes count as stopped.** Their operator was told that they may be. `drain` checks before it hands over, so that a refusal changes nothing,
and again afterwards, so that of two drains at once at least one sees the other. Usually both did, and both failed and stayed drained. So a drain that fails
is undone, and one that sees a higher node drained waits longer for that. Letting the lower node simply win would be wrong: the higher one's operator
may already have been told to stop it.

**What is left.** A node can die just after `drain` has returned. `PUT /v1/admin/drain` by itself checks nothing.
