**Open.** A shard that keeps getting messages cannot hand over.

Covers `core/handover-starved-by-records`. Found by the model tester of the core.

**How it shows.** A sale in a metro of two sites, 100 ms from the rest, gets 300 checkouts a second. `roost drain` of its node exits 1 after 60 s, with all five members healthy. Each try pauses the shard, so the median write takes 216 ms where it took 104. After a restart the pinned sale stayed 100 ms from its users for all 40 s. New carts with plain ids do it too: 800 a second at 70 ms made a drain take 35 s, and 1,200 at 100 ms 52 s. With the same rate of direct writes a drain takes 0.6 s.

**Cause.** `Handover::ready` needs the whole log committed and matched, but a handover stops only turns. `Owner::on_records` never asks `has_room`, so each record from another shard appends an entry, and so does each effect's result. The log drains only if none comes for a whole commit. A node that limps hands over the same way (read, not run). Failover is not affected.

**A fix.** Leave records unacknowledged during a handover, since their senders repeat them, and hold effects' results. The story's first control ran effects in place of messages, and was starved too.

**Test.** `known_bug_a_drained_node_hands_over_a_shard_that_keeps_getting_messages`, in the simulator's stories.
