# `roost remove` waited for a joiner that waited for it

Found by a model tester of the fix that brought [checked fences](../fences.md).

**How it showed.** A joining node's shards had a dead founder and a live one. Removing both never returned, and the advice was to start a node that was running.

**Cause.** The live one must stay until those shards have replaced it. They are not founded until the dead one is fenced, and both were fenced together, at the end.

**Fix.** Once only unfounded shards need them, and those shards' anchor runs, `remove` fences the founders that are down first, with the usual check. `status` names the founders that a running joiner waits for.

**Set aside by reasoning.** Not waiting while a founder is down: it may return at any moment, which is [the loss](remove-races-joiner.md) that the wait prevents. Fencing early while the joiner has not
started: that gains nothing, and uses up losses that its own removal may need.

**Test.** `a_live_and_a_dead_founder_of_a_joining_nodes_shards_are_removed_together`.

**Cost.** One more fence, in this case alone. A removal that is interrupted may have fenced some of its nodes. Not timed.
