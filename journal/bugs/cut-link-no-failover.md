**Open.** Votes and copies do not go round a cut link.

Covers `replication/cut-link-no-failover`, `replication/cut-link-no-recovery` and `replication/cut-link-no-copy`. Found by the model tester of replication.

**How it shows.** Three survivors with one cut between them elected nobody, in 4 runs of 5. After three restarts, 8 of 20 shards waited with all five members up. A member with an empty disk stayed unfilled for 40 s. All ended as soon as the link healed.

**Cause.** Votes and bulk copies always go direct. Only a member that reaches all the others can then win, and an end of the cut refuses it for a shorter log, or for a later place in the succession. Heartbeats do take the detour, so the unfilled member is never silent, and is not replaced.

**A fix.** While the direct link is silent, let votes, entries and copies take any path. Relayed votes are safe, since a lease runs from the leader's sending. `suits_replication` bars detours that add over 40 ms, so with votes alone relayed a winner might not reach its voters. Never relax the comparison of logs, or a recovery's five votes.

**Tests.** `known_bug_a_shard_fails_over_beside_a_cut_link`, `known_bug_shards_recover_beside_a_cut_link_once_all_members_are_up`, `known_bug_a_member_is_filled_beside_a_cut_link`, in the simulator's stories.
