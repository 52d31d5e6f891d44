# An old charter.json cost a node its disk

Covers `member-leads/old-charter-voids-disk`. Found by the model tester of membership leads.

**How it showed.** Three nodes started with a `charter.json` from before a node was added. Each set its intact data aside, and the added node's shards then recovered without acknowledged writes.

**Cause.** Two. A shard that the map lacked was called damage. And an empty disk, hearing of those shards later, took them for new and itself for a whole founder.

**Fix.** Such shards stay on the disk and in its checkpoints until the news comes, and the node is unhealthy meanwhile. A founder with an empty log counts as emptied once the map says that the
shard's node was enlisted, since founding needed its entry.

**Wrong guesses.** Deciding when the news arrives fails if the first news is itself old, so it is decided at each vote. "The node is not joining" is no sign of founding: it is also true of a node that
was removed before it ever ran, whose shards must still be founded. So the map records the enlisting. The simulator used to enlist nodes whose shards did not serve yet, which a real node never does, and now waits.

**Tests.** `a_disk_that_is_newer_than_its_map_keeps_its_shards_until_the_news_comes`, `an_empty_disk_with_an_old_map_does_not_take_a_shard_for_new`, and
`a_configuration_from_before_a_node_was_added_costs_no_data` on real processes.

**Cost.** None known.
