**Open.** One old node makes four new ones follow a jump.

**Who found it.** A model tester of [the latest time](../latest-time.md), on real processes with shifted clocks. 22628a9 does the same, and d031bd6 alone loses the data too (K5).

**How it showed.** One of five nodes still runs d031bd6. Three clocks, its own among them, jump 31 days for 3 s. All four new nodes stay up and jump with it: 5 of 5 carts are deleted and 5 of 5 holds
freed (twice). When the clocks return, the old node goes back and the new ones stay 31 days ahead. With all five upgraded nothing is lost.

**Cause.** An old node follows three wall clocks, and reports the result as a kept time. A new one caught up with any one peer's time, capped only by the clocks that had jumped.

**The fix that we tried.** Links tell the clock which peers are old. Their times do not count if they are over 10 s ahead of every upgraded keeper's. A node that starts waits 2 s for an upgraded keeper before it believes old ones.
Both hold only if one of its shards has three upgraded members. We rejected ignoring old times altogether: with a member down, the first node to be upgraded would never get the time.

**Why it was undone.** The script still lost 1 of 5 carts, presumably in the old node's own shards, and a second model tester broke the fix twice. Upgrading the last node during a dispute made all five follow, since its old reading was then believed
(`upgrade-during-jump`). And after a jump *back* beside two old nodes, the upgraded ones stayed a month behind, so that new carts expired when an old node took their shard (`jump-back-beside-old`). That loss was new, where this one is d031bd6's own.

**Test.** `known_bug_upgraded_members_beside_an_old_one_follow_no_jump`, in the model.
