# A removed node could start again

Found by the test `a_site_is_added_and_another_removed_under_load`, which hung once on a loaded machine after the fixes to recovery. It had no report.

**How it showed.** `roost remove` succeeded, and the node's folder then started, where it should have said that it was removed. Its peers had fenced it, so it served nothing.

**Cause.** A node that leaves writes its own fence into `charter.json`, and keeps it out of the configuration in memory so that it can finish its requests. Any later save wrote that
configuration over the file. That was rare until nodes began to save their landmarks whenever their shards' voters change, which is just what a removal causes.

**Fix.** Once a node has left, every save has its fence.

**Test.** `a_node_that_has_left_stays_closed_though_its_configuration_changes_as_it_stops`.

**Cost.** None.
