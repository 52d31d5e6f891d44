# Replacing a site's only machine pins its objects in another site

Covers `operator/pin-lost-by-replacement`. Found by the model tester of the operator's tools.

**How it showed.** Of six sites, one loses its node. The operator runs `roost add` and `roost remove`, and starts the new machine afterwards. In 2 runs of 2 the object was then next door with `pinned: true`, so 30 s of demand from its own site could not draw it back. `status` was healthy, and `inspect` and exports named the wrong site. If `remove` waits until the new node is `up`, the object returns.

**Cause.** A pin is only a flag, and its site is that of its shard's anchor. `retire` does not count a joining node, so it gives the shards to the nearest site, and `enlist` never gives them back. `remove --site` and a later `add` do the same (read, not run).

**Fix.** A pin's site is now the one that its shard was founded for, which the map never forgets. A pinned object whose shard has gone to a neighbour stays in that shard, and returns with its first call once its site has a node again.
An order that pins an object in such a shard to the neighbour moves it to one of the neighbour's own. No format changes.

**Not chosen,** by reasoning. Storing the site changes the header's format. Having `remove` wait for a joining node would not cover `remove --site` and a later `add`.

**Cost.** One move for each such object. Not measured.

**Still so,** by reading. Until its first call, `inspect` and exports name the neighbour. An object that an earlier release pinned to the neighbour in such a shard also returns, and must be pinned again.

**Tests.** `stories/pins.rs`.
