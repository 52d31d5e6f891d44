# Elections beside slow disks wasted terms

Found by a model tester of [an earlier fix](slow-disk-no-election.md), on a busy machine.

**How it showed.** With syncs of 500 ms on one survivor the last object answered after 4.9 to 6.8 s, and on all of them after 10.9 to 12.5 s. With 1.4 s on one it took up to 39 s. Shards that won their first term took under 5 s.

**Cause.** A candidate asked for votes only after its own sync. Those who had backed it heard nothing for that long, and stood in the same term. A voter's wait began before its own sync, so it then deposed the winner.
And a candidate waited 1.5 s for a backer, whose sync of the term can queue behind another.

**The fix.** The request leaves at once, and the candidate takes the lead only once its own term is synced. That is as safe: the vote that needs the sync is its own, and the others' name its incarnation, so they die with it.
Nobody times out or grants a pre-vote while its own part in a vote is unsynced, and each then waits longer by twice what the sync took. A candidate waits 4 s for a backer, and asks again meanwhile, so a lost vote ends the wait at once.

**What failed.** Waits that go by the node's recent syncs were dropped unbuilt: an idle node has timed none. With the early request but the old 1.5 s, a disk of 1.4 s still took 30 s, since the two quick members split term after term.

**Cost.** If a backer dies between its pre-vote and its vote, and the rest need the candidate for a quorum, their election can be 4 s late, where it was 1.5 s.

**Left.** A failover needs two syncs in a row and a write a third, and each may queue behind another. So disks that take a second or more can still miss 5 s. A slow node that is ahead in the succession is still handed the lead.

**Tests.** `every_shard_fails_over_in_time_though_all_disks_are_slow` and `every_shard_fails_over_beside_a_disk_that_all_but_hangs`, in the simulator's stories. `a_candidate_leads_only_once_it_has_synced_its_term` guards the early request.
