# A cluster that had grown needed other metros for its own objects

Found by a model tester of metros, on real processes.

**Ids of an added site.** With the founding metro down, all 50 new ids of an added site got 503. A registrar that lacks a slot asks its founding registrar, and only slots that were due to a wide shard moved before they were used.
The sweep now also hands on every slot that names a site, whenever shards enter or leave service. Sweeping only when a site is added, as the tester proposed, would not do: a second node there gives half of the slots a registrar that has never heard of them.
A site that was added to three metros had the same fault when its metro was cut off, since its slots began in a wide shard.

It costs up to 240 records and a row at each end for each change, and each new leader of a cluster that has changed reads the names of its slots once, as background work. The record is an old one, so this needs no `finish-upgrade`.

**Idle objects.** After London gained a node and restarted, 21 of its 100 idle objects got 503 there while it was cut off. A gateway looked only in the replica that the slot picks today, and a member fetches no hints for its own shards.
It now reads all its replicas while the registrar or the hinted shard is lost. Doing so always would make about four times the reads for each new plain id.

**Join tokens.** A token named the three nearest nodes, up or not, so a node that was added beside a dead metro could not join. It now names three that run, and one in each of the next two metros.
`roost remove` of that node failed too, since it could not say that it had no part in the stopped shards. The map says so, if every shard that it was to found is void.

**Left.** An id such as `ann@example.org` has a slot that names no site and is in no list. In a cluster that was not founded wide, it stays with a founding site until its first use, so that use needs the founding metro.
We designed, but did not build, a record that hands a wide shard all such slots that have no row. The receiver cannot tell those from the ones that have left for a third shard, whose number has no bound, and a mistake would give an id two instances.

**Tests.** `stories/grown_clusters.rs` and its namesake among the known bugs, `a_token_names_only_running_nodes_and_not_all_in_one_metro` and `a_node_that_never_joined_is_removed_while_a_metro_is_down`.
