# A node that was replaced during a pause had no time for a moment

**Who found it.** A checker that records clients under faults, in one of twenty runs at `08471bf6`.

**How it showed.** A node with a sibling in its site was paused for 16 s, and its shards replaced it. From 1.2 to 1.9 s after it resumed, it refused six stamped writes with no key: "this node has yet to find the time".
A story shows the same, 1.9 s after the pause.

**Cause.** A node gives up its time as it leaves its last shard, since nobody would check it, and it must not bring a wrong one into the next. But that also kept it from judging clients' stamps, until a shard took it back.

**Fix.** Such a node [borrows the time](retired-gateway-refuses-after-a-jump.md). It tells it to clients while two nodes that keep a time have lately shown the same. To its peers it still has none.

**Tests.** `a_node_that_was_replaced_during_a_pause_tells_the_time_until_it_is_back` and `a_node_in_no_shard_tells_no_time_once_it_is_cut_off`.
