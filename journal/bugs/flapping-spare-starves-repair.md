**Open.** A spare that keeps crashing keeps a dead member from being replaced.

Covers `replication/flapping-spare-starves-repair`. Found by the model tester of replication.

**How it shows.** The spare ran for 5 s in every 8, and a copy took 10 s. After 75 s the shard still had four copies. With that spare simply down, it had five after 22 s.

**Cause.** `Repair::plan` picks the nearest node that has answered for 2 s, with no regard for the learner that it has. A dropped learner deletes its partial copy.

**A fix.** Keep a learner that makes progress, and back off from one that has failed.

**Test.** `known_bug_a_dead_member_is_replaced_though_the_nearest_spare_keeps_crashing`, in the simulator's stories.
