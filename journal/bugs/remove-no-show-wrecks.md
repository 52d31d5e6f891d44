**Open.** A node that never started may be impossible to remove.

Covers `operator/remove-no-show-wrecks` and `replication/unstarted-node-strands-shards`. Found by the model testers of the operator's tools and of replication.

**How it shows.** Two neighbours were removed, or emptied in turn, and then the node that never started was removed. Its four shards could never recover. Now that [fences are checked](../fences.md), the removal of a running neighbour [waits](remove-races-joiner.md). With emptied disks, `remove` of the node refuses and the cluster stays well, but `status` goes on advising that command. A cluster that is already wrecked has no way out.

**Cause.** Its shards are not repaired until they are founded, and founding is a recovery, which refuses with three lost members even if the shard never held anything.

**A fix.** No data enters before `Enlist`, so a change in the ledger can void such shards, [as for dead founders](replace-two-dead.md). Health, export and `remove` would skip them. A fence must not void them, since fences have no order. The story fences and retires the node directly, so it needs the new step if a fix adds one to the command.

**Test.** `known_bug_a_cluster_is_healthy_after_removing_a_node_that_never_started`, in the simulator's stories.
