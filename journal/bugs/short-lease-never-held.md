**Open.** A busy shard's lease can run out before it is granted.

Covers `replication/short-lease-never-held`. Found by the model tester of replication.

**How it shows.** At 50 reads a second on links of 215 ms, every read got 503 from about 20 s on. At 200 ms, or when idle, all were answered.

**Cause.** A busy shard asks for promises of 230 ms plus three commits. Only entries time a commit, so with no writes that stays at its old 2.5 ms, and the lease of 211 ms has ended when each grant arrives. The followers still hear the leader, so there is no election.

**A fix.** Time heartbeats too, or lengthen the promise whenever the lease is not held. Timing the lease from the reply would give stale reads.

**Test.** `known_bug_a_busy_owner_answers_reads_over_slow_links`, in the simulator's stories.
