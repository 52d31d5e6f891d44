# An import left out a pinned and confined object that had room

A known issue since [the fix for confinements that collide](import-confinements-collide.md), which a model tester of the operator's tools led to.

**How it showed.** Objects were pinned to one site, with two confinements that shared four sites. In a cluster with fewer nodes there, whichever came second to a shard was refused on every run.

**Cause.** A claim tried only the shard that its id hashes to, though each node has four.

**Fix.** A shard with no room passes the claim to the next shard of its site, until that would be the first again. So the claim carries no list of those tried, which is why this was rejected before.
That alone is not enough, by reasoning: many objects of the first kind take all four shards. So the command first sends one empty claim for each confinement, those with pins first.
Once a shard has a confinement, every later object with it fits there.

**A first try failed.** An object whose early claim had been passed on was aimed at its first shard again, and refused. The test that compares a dry run with the real one caught that. A claim that has its place now stays.

**What stays.** The choice is greedy. A site takes at least as many confinements as it has free shards, and may refuse a further one that another packing would have held. A dry run names it.

**Cost.** Such an object moves up to three more times for each node of the site, while it is empty. Claims are passed on only once wire 7 is in force, since a leader of 0.3.0 would send them back.

**Test.** `objects_that_are_pinned_to_one_site_and_fit_no_one_shard_get_different_shards`.
