# A write that `roost recover` lost can raise no alert

**Open.** A model noted it in the design of [waivers](../waivers.md#what-is-left).

**How it shows.** Three members have an acknowledged write. One loses power at once and is left out of the recovery, and the disks of the other two come back old. When the first returns, it drops the write's only copy, and sets nothing aside.

**Cause.** `Member::agrees_with` compares the new log only with entries that this member knows to be committed. It cannot tell a later one from an entry that never committed.

**Considered,** and not built.

| Option | Why not |
|---|---|
| Count its whole log as committed | A leader that is cut off or killed under load nearly always has such a tail. Most recoveries without it would empty it in all its shards, and report a loss that did not happen |
| Sync the commit before each answer | A second sync in every write |
| Keep just those entries aside, with a weaker alert | The one left to try. It needs a file, and a command that reads it |

**Test.** `known_bug_a_node_tells_of_a_lost_write_whose_commit_it_had_not_noted`, on the replicas' test rig.
