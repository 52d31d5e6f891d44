# One old node makes four new ones follow a jump

**Who found it.** A model tester of [the latest time](../latest-time.md), on real processes with shifted clocks. 22628a9 does the same, and d031bd6 alone loses the data too (K5).

**How it showed.** One of five nodes still runs d031bd6. Three clocks, its own among them, jump 31 days for 3 s. All four new nodes stay up and jump with it: 5 of 5 carts are deleted and 5 of 5 holds
freed (twice). When the clocks return, the old node goes back and the new ones stay 31 days ahead. With all five upgraded nothing is lost.

**Cause.** An old node follows three wall clocks, and reports the result as a kept time. A new one caught up with any one peer's time, capped only by the clocks that had jumped.

**Fix.** Links tell the clock which peers are old. Their times do not count if they are over 10 s ahead of every upgraded keeper's. A node that starts waits 2 s for an upgraded keeper before it believes old ones.
Both hold only if one of its shards has three upgraded members. We rejected ignoring old times altogether: with a member down, the first node to be upgraded would never get the time.

**Test.** `one_or_two_old_nodes_take_no_upgraded_one_along_on_a_jump_even_if_it_restarts`, in the model, which had no old nodes. No test in CI covers the link's part.

**Cost.** A paused node that hears only old peers stays late until it hears an upgraded one. A start may take 2 s longer. Not measured.

**Still open.** The old node itself follows the jump, and expires objects in the shards that it leads, since its code is released: the script still loses 1 of 5 carts and 1 of 5 holds. A new node follows too if each of its shards is mostly old, or if it starts in the jump and hears only old keepers:
it cannot tell that from its own pause or outage. Other new nodes then believe it. `known_bug_two_upgraded_members_among_three_old_ones_follow_no_jump` shows it.
