# A new node could not join while one of its founders was dead

Covers `operator/replace-two-dead`. Found by the model tester of the operator's tools.

**How it showed.** With two of five sites dead, both replacements ran and stayed `joining`. `remove` said that fewer than five sites would be left, and the only way out was `declare-lost`.

**Cause.** A new node's shards get five founders when it is added, a dead one as a last resort, and founding needs every founder that is not declared lost. A node that crashed while founding on three emptied disks was stuck likewise.

**The fix.** After 10 s the node [voids its shards](../void-shards.md), and gets new ones on nodes that run, which may be joining too. This waits for `finish-upgrade`.

**Tests.** `two_dead_nodes_of_five_are_replaced_and_removed`, and `joins.rs` in the simulator's stories. A test of `remove` used to wait for `status` to name the dead founder, which is now true for only 10 s. That assertion moved to the first.
