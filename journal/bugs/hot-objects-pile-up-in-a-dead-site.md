# Hot objects piled up in a dead site's shards

**Who found it.** A model tester of the system's limits.

**How it showed.** With one of five sites killed, four of nine hot objects were moved into one of its shards, and 27 to 49% of their calls got 429.

**Cause.** Heat counted against a shard's anchor, and only the anchor told of it. So nobody told of a dead site's, and it always looked coolest. The surcharge for a busy node made the same mistake.

**Fix.** A node tells of the shards that it leads. Heat and the surcharge count against the leader, as the router knows it.

**What is left.** A node that is no member of a shard, and has sent it nothing, takes it to be with its anchor.

**Cost.** While an object nearby has heat, the driver looks up the leaders of its metro's shards 20 times a second.

**Test.** `hot_threads::hot_objects_do_not_pile_up_in_the_shards_of_a_dead_site_or_a_dead_sibling`.
