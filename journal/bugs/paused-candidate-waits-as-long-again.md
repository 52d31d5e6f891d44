# A candidate that was paused held up its recovery for as long again

**Who found it.** Seed 5007686, at about e61c7ee0: "shard 36 has no lease". It was not shown on real processes. It cost service, and gave no wrong answer.

**Cause.** A candidate in a recovery asked for votes and was paused for 19 s. One voter was declared lost meanwhile. The candidate woke, found all votes in its sockets, and won.
A recovery needs every voter's sync, so it should have stepped down after a second and stood again without the lost one. But it [allows first answers as much longer as the votes took](one-slow-site-stops-recovery.md), and by its clock they had taken 19 s.

**Wrong guess.** That a leader never notices that a voter of its recovery was fenced. It does step down, only late.

**Fix.** The allowance ends at the 4 s for which a voter is awaited at all. Stepping down when the map fences a voter would have passed the seed too, but as a second rule for one cause of silence.

**Test.** `a_candidate_that_was_paused_waits_no_longer_for_a_voter_that_is_lost_meanwhile`. The stories of slow sites still pass.
