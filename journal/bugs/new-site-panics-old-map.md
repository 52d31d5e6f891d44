# A read panicked on a node whose map was behind

Found by the model tester who followed up the leads on time, and reported as `new-site-panics-old-map`.

**How it showed.** A node was paused while a site was added and objects moved there. It resumed with slow syncs, and dropped the connections of over 700 snapshot reads.

**Cause.** A node takes up a peer's map only once it is saved, and handles later messages meanwhile. A copy named its owner's site, and the reply looked that up in the old map, by HTTP and on a socket alike.
A comment promised that a map comes before any message that needs it, and the simulator kept that promise, so it could not find this.

**Fix.** Both kinds of snapshot answer are made in one place, which leaves out an owner that the map lacks. The simulator can now keep a node's map behind.

**The search for others.** The lookups in the map were read for ids that come from a peer or a log. The guess was that there would be several in routing and repair, but each was already checked. Nor did 600 simulated stories
find one, in each of which a node missed a new site under load. One is left, outside the node: `roost export` looks up an object's confinement in the map that it fetched at its start.

**Rejected.** Holding back a peer's messages until its map is saved. A node with a slow or full disk would stop hearing heartbeats at each change of the configuration.

**Tests.** `a_read_names_no_owner_that_the_nodes_map_lacks`. `nodes_that_miss_a_new_site_carry_on_under_load` guards the other lookups, and passed before the fix too.

**Cost.** Such a reply has no `Roost-Owner`.
