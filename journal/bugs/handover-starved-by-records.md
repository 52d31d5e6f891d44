# A shard that kept getting messages could not hand over

Covers `core/handover-starved-by-records`. Found by the model tester of the core.

**How it showed.** A sale in a metro of two sites, 100 ms from the rest, got 300 checkouts a second. `roost drain` of its node exited 1 after 60 s, with all five members healthy. Each try paused the shard, so the median write took 216 ms where it took 104.
After a restart the pinned sale stayed 100 ms from its users for all 40 s. New carts with plain ids did it too: 800 a second at 70 ms made a drain take 35 s. With the same rate of direct writes a drain took 0.6 s.

**Cause.** A handover needs the whole log committed, but stopped only turns. Each record from another shard, and each effect's result, still appended an entry.

Looking for the same mistake showed a second cause. A try lasted two round trips, whatever a commit took, so on disks that sync in 250 ms no try could end while requests kept coming.

**Fix.** During a handover the leader leaves records unacknowledged, since their senders repeat them, and keeps effects' results in memory in case the try fails. A try lasts for two commits, if that is longer, and 2 s at most.

**Set aside.** Handing over with entries uncommitted would leave requests in doubt. Timing a try by the successor's own acks would stall a shard for long when that one link turns slow.

**Tests.** `a_drained_node_hands_over_a_shard_that_keeps_getting_messages`, and `a_drained_node_hands_over_a_shard_on_slow_disks_whose_effects_keep_ending`, which fails without the longer try, and without keeping the results.
A story with effects on quick disks passed either way, and was dropped.

**Cost.** A message that arrives during a handover waits for its sender's resend, 500 ms at most. An effect that ends during one runs again, with the same key. Neither was measured.
