# A node that never started could be impossible to remove

Covers `operator/remove-no-show-wrecks` and `replication/unstarted-node-strands-shards`. Found by the model testers of the operator's tools and of replication.

**How it showed.** Two neighbours were removed, or emptied in turn, and then the node that never started was removed. Its four shards could never recover, so `/healthz`, `drain`, `remove` and `export` failed for good.
Once [fences were checked](../fences.md), `remove` refused instead, and a cluster that was already wrecked had no way out.

**Cause.** Its shards are not repaired until they are founded, and founding is a recovery, which refuses with three lost members even if the shard never held anything.

**The fix.** `remove` retires the node and then [voids its shards](../void-shards.md), before any fence. It does the same for a node that is fenced already, and `status` advises that. Removing a founder of a joining node gives that node new shards, where it used to wait for it. This waits for `finish-upgrade`.

**Tests.** `joining.rs` among the tests of real clusters, and `joins.rs` among the simulator's stories. The first replaces a test that expected the refusal, and still expects it of `declare-lost`.
