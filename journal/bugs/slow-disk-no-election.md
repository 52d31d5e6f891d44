**Open.** One slow disk lets no election end.

Covers `replication/slow-disk-no-election`. Found by the model tester of replication.

**How it shows.** With one node's syncs at 500 ms, and the owner's site and one more machine dead, objects gave 503 for all 30 s. Every disk at 250 ms did it with only the owner dead.

**Cause.** A vote needs the candidate's sync and then the voter's, but the wait for it is a round trip plus 270 ms, times 1 to 1.5, and never grows. The next campaign drops the late votes, and `is_late` then discards that voter's pre-votes.

**A fix.** Double the wait at each failed term, and count a term's votes until it ends. `is_late` is there to keep elections from [filling a network](../full-networks.md). The waits of a handover and of a clean stop are fixed too.

**Test.** `known_bug_a_shard_fails_over_beside_a_slow_disk`, in the simulator's stories.
