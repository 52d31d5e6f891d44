# A write that `roost recover` lost could raise no alert, and none could be read

A model noted both in the design of [waivers](../waivers.md).

**How it showed.** Three members have an acknowledged write. One loses power at once and is left out of the recovery, and the disks of the other two come back old. When the first returned, it dropped the write's only copy in silence.
If it had noted the commit, it set its data aside, but no command read that.

**Cause.** A member compared the new log only with entries that it knew to be committed. It cannot tell a later one from an entry that never committed.

| Option | Verdict |
|---|---|
| Count its whole log as committed | No. A leader that is killed under load nearly always has such a tail. Most recoveries would empty it in all its shards, and report a loss that did not happen |
| Sync the commit before each answer | No. A second sync in every write |
| **Keep just those entries, with a weaker alert** | Built |

**Fix.** Before a member that was left out takes or drops anything, it hands its node every entry past the best log of the waiver's witnesses. The node syncs them to `abandoned-writes/` as JSON before it submits the next task to its disk.
Roost's own objects are left out, since they hold secrets. `roost export --plain --set-aside` replays a folder that was set aside, and prints its objects.

**Wrong guess.** At first each member did that only when its new leader reached it. One run in about ten, under load, then saved nothing: the node stops as soon as any one shard has forked. All its members now hand over their entries first.

**Cost.** A recovery under load can now end in a ticket that needs only a look. A member that returns takes no entry until it has heard of the waiver. Its driver waits for three syncs for each shard with such writes, and keeps them in memory until it restarts.
A node with applied writes that were lost still sets all its data aside, since its shards share one log and one store.

**Tests.** `a_node_tells_of_a_lost_write_whose_commit_it_had_not_noted` on the replicas' rig, and `a_node_with_writes_that_the_recovery_lost_sets_them_aside_and_says_so` on real processes.
