# One old node made four new ones follow a jump

Covers `one-old-node-ends-dispute`, and `upgrade-during-jump` and `jump-back-beside-old`, which broke the first fix.

**Who found it.** A model tester of [the latest time](../latest-time.md), on real processes with shifted clocks. 22628a9 does the same, and d031bd6 alone loses the data too (K5).

**How it showed.** One of five nodes still runs d031bd6. Three clocks, its own among them, jump 31 days for 3 s. All four new nodes stay up and jump with it: 5 of 5 carts are deleted and 5 of 5 holds
freed (twice). When the clocks return, the old node goes back and the new ones stay 31 days ahead. With all five upgraded nothing is lost.

**Cause.** An old node follows three wall clocks, and reports the result as a kept time. A new one caught up with any one peer's time, capped only by the clocks that had jumped.

**The first fix.** Links tell the clock which peers are old. Their times do not count if they are over 10 s ahead of every upgraded keeper's. A node that starts waits 2 s for an upgraded keeper before it believes old ones.
Both hold only if one of its shards has three upgraded members. We rejected ignoring old times altogether: with a member down, the first node to be upgraded would never get the time.

**Why it was undone.** The script still lost 1 of 5 carts, presumably in the old node's own shards, and a second model tester broke the fix twice. Upgrading the last node during a dispute made all five follow, since its old reading was then believed
(`upgrade-during-jump`). And after a jump *back* beside two old nodes, the upgraded ones stayed a month behind, so that new carts expired when an old node took their shard (`jump-back-beside-old`). That loss was new, where this one is d031bd6's own.

**Fix** (`cluster_clock/old_peers.rs`). Links tell the clock which peers are old, and a change of that drops the peer's reading. An old peer whose time is over 10 s from the upgraded ones', *either way*, has strayed.
Its time does not count, and its shard messages are dropped. So it is cut off as a member, which replication already survives, and the expiry that it logs as a leader is never committed. A node that starts waits 2 s for an upgraded keeper before it believes old ones.

All that holds only if *every* shard of the node has three upgraded members. With fewer, old members commit by their own time, and upgraded ones that kept another would free holds when they later took over.

**Considered, and dropped.**

- Judging each message by its own report alone. One that waited 10 s on a narrow link would look as if its sender had jumped back, so a copy would never end. A report shows only that its sender is ahead.
- Judging by readings alone. A node forgets those as its wall clock jumps, which is just when the old leader's expiry arrives.
- Telling an old peer's jump from this node's pause, by the peer's monotonic clock. It needs a reading from before the jump, which followers lack of each other.

**Tests.** In the model, `upgraded_members_beside_an_old_one_follow_no_jump` and the three after it. The story `an_old_leader_that_follows_a_jump_frees_no_seat`.

**Cost.** During a jump the old members count as down, so a shard with two of them stops if it loses a third. So does one whose only running upgraded member was paused for over 10 s, until another returns or it restarts. Not measured.

**What is left** of d031bd6's own loss (K5).

- Three old members of a shard commit without upgraded ones (`known_bug_two_upgraded_members_among_three_old_ones_follow_no_jump`). Those follow, and take along other upgraded nodes that they share a shard with.
- If the clocks return before another leader is elected, the old one commits what it expired meanwhile. So it may with the help of an upgraded member that has just started and heard no other. Both follow from reading.

**Since then.** No build runs beside that release any more, so `old_peers.rs` and its tests are gone.
