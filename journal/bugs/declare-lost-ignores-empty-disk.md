# `declare-lost` did not count empty disks

Covers `operator/declare-lost-ignores-empty-disk` and `replication/declare-lost-ignores-empty-disks`. Found by the model testers of the operator's tools and of replication.

**How it showed.** With one disk replaced and two members down, `status` printed the command. It fenced the two, said that their shards recover, and they never did.

**Cause.** The command counted only fenced and named nodes, where a recovery counts emptied ones too. The advice came from one shard's member, which knew nothing of the other shards.

**Fix.** Members report whether a recovery would count them as emptied, and [the check](../fences.md) counts that, and a voter that reports no such shard. Nodes no longer advise a fence. `status` does, if some shard must
recover, the nodes that it waits for are down, and the same check passes. Otherwise it says why not.

**Not done.** Counting `holding: blank`, as the reports propose, misses a disk with a tombstone or part of a copy.

**Tests.** `an_empty_disk_counts_as_lost_for_declare_lost_and_for_the_advice_to_run_it`, and `an_emptied_disk_counts_as_lost_whatever_it_holds_now`.

**Cost.** The last release's `status` no longer shows the command for upgraded nodes.
