# A busy shard's lease ran out before it was granted

Covers `replication/short-lease-never-held`. Found by the model tester of replication.

**How it showed.** At 50 reads a second on links of 215 ms, every read got 503 from about 20 s on. At 200 ms, or when idle, all were answered.

**Cause.** A busy shard asks for promises of 230 ms plus three commits. Only entries time a commit, so with no writes that stays at its old 2.5 ms, and the lease of 211 ms has ended when each grant arrives. The followers still hear the leader, so there is no election.

**The fix.** Owner reads wait for a [roll call](../roll-calls.md), and no longer for the lease. The script holds. Proofs of freshness still need the lease, so on such links snapshot reads go to the owner.

**Test.** `a_busy_owner_answers_reads_over_slow_links`, in the simulator's stories.
