# `roost remove` ended a joining node's shards

Covers `member-leads/remove-races-joiner`. Found by the model tester of membership leads.

**How it showed.** A node that had been added started just before `remove` of three neighbours ended. Its shards were founded on those three, took writes, and were then fenced for good.

**Cause.** The command left out shards that waited for a joining node, never refreshed its map, and did not check again before it fenced.

**Fix.** It refreshes the map at each look. It waits while a running node that is to leave holds such a shard, and says whom to start or remove. It also waits until each replacement has *committed*,
and its fence passes [the same check](../fences.md) as `declare-lost`.

**Not done.** Keeping the joiner out of service until its founders are replaced would spare the wait. But two founders could then be removed from under a node that never starts, which could itself never be removed.
A founder that is *down* does not make the command wait, since only its fence lets the shards be founded.

**Test.** `remove_waits_until_the_shards_of_a_joining_node_have_replaced_its_nodes`.

**Cost.** A node that was added and never started now holds up the removal of its neighbours, until it is started or removed.
