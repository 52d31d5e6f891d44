# A Raft of our own

## The problem

A shard needs a replicated log with three things that textbook Raft lacks: a restarted member must not
count until it has caught up, the lease must rest on a clock, and a node's twenty shards must share
packets and syncs. The obvious start was the `raft` crate (0.7), the only mature one with no I/O.

## The choice was made from a list, not from a trial

Eight of that crate's known traps lie on our path: its lease read checks no
clock, a restarted voter votes at once, a follower with a shorter log than it once acknowledged panics,
priority panics with pre-vote, a leader that removes itself panics, timeouts use an unseeded generator
(so no seed repeats a run), heartbeats are not merged, and it has no unconfirmed member. A wrapper would
have had to drop, forge or reorder messages for each. We did not build that wrapper, so we cannot say how
bad it would have been. We wrote the protocol instead, and gave up the crate's years of use in exchange
for having every rule in one place.

## What it costs

Measured afterwards, in a scratch program: five members in one thread, no network or disk, 300,000
entries of 100 bytes, one at a time, release build, three alternating runs on a busy 32-core machine.

| | µs for each entry, all five members | Messages for each entry |
|---|---|---|
| `raft` 0.7, `skip_bcast_commit`, `MemStorage` | 4.62 to 4.66 | 8.00 |
| Ours | 8.81 to 9.03 | 4.35 |

Ours is twice as slow, though it does more: it encodes and checksums the log, applies rows, and on every
flush walks all twenty shards of the node, which is most of the profile. We left that walk alone. A real
write costs hundreds of microseconds in packets and syncs, so the messages matter and the 4 µs do not.

## Rules that turned out simpler than expected

- **No vote is stored.** Only the term is. A restarted member takes the current term's vote as spent, and
  a candidate always raises the term, so nothing is lost.
- **A member says itself whether it is confirmed.** The first idea was for the leader to compare each ack
  with the incarnations in the log. But a late ack from a dead incarnation is still true of the time it
  was sent, and cannot cover the entry that names its successor, which was made later.
- **One kind of ballot.** It carries the voter's standing. Three confirmed grants make an ordinary leader;
  all five of any standing make a recovery. The candidate need not choose beforehand.
- **A tombstone is a log with no rows.** It votes as if its log ended at its removal, and the ordinary
  rule, never vote for a shorter log, is the veto. A member in the middle of a copy votes the same way, so
  it does not count as a lost disk.
- **Founding is recovery.** A disk stores how many shards it has known. A founding disk says none, and
  founds those that name it. An empty disk takes the number from the map, and so founds nothing. Shards
  of nodes that join later need no other mechanism.
- **Declaring a node lost needs no agreement.** It only excuses the node from "all five". With at most two
  excused, the rest still meet every quorum, whether or not they have heard.

## What went wrong

- **Split votes in step.** With exactly three confirmed members, two could grant each other's polls, split
  the vote, and time out together, for ever. The random test of bare shards hit it in three of six runs of
  150 seeds, and the simulator in 5 of 1,000 seeds. Polls had jitter and votes did not. Now the candidate
  that is later in the succession withdraws, and votes have jitter too.
- **Copies that could stall**, found by reading and not by a test: a receiver that lost its place and then
  got a repeated first chunk, and a tombstone newer than the copy. Both now start the copy again.

## Repair under changing leaders

A new leader counted a dead member's 10 s afresh, and dropped the learner meanwhile. In a story whose leader freezes after
every 5 s, the member was still there after 39 s. Counting from when the node last heard of the member needs no new state, but
followers may never speak to each other, so one that was only restarting would be replaced at once. A node now remembers
since when it has waited for a peer as a leader, in any term, and keeps a learner while a voter has yet to answer.
