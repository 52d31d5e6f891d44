**Open.** Replacing a site's only machine pins its objects in another site.

Covers `operator/pin-lost-by-replacement`. Found by the model tester of the operator's tools.

**How it shows.** Of six sites, one loses its node. The operator runs `roost add` and `roost remove`, and starts the new machine afterwards. In 2 runs of 2 the object was then next door with `pinned: true`, so 30 s of demand from its own site could not draw it back. `status` was healthy, and `inspect` and exports named the wrong site. If `remove` waits until the new node is `up`, the object returns.

**Cause.** A pin is only a flag, and its site is that of its shard's anchor. `retire` does not count a joining node, so it gives the shards to the nearest site, and `enlist` never gives them back. `remove --site` and a later `add` do the same (read, not run).

**A fix.** Store the pin's site, which changes the header's format, or have `remove` wait for a joining node of the site. Old changes of the map must replay as before.

**Test.** `known_bug_a_pinned_object_returns_to_its_site_once_its_node_is_replaced`, in the simulator's stories.
