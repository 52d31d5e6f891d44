# A candidate waited 4 s for the vote of a member whose disk had hung

Found by the simulator, as seed 404 at 1b8006b5. [The fix for slow disks](slow-disk-wastes-terms.md) caused it. A model tester showed it on real processes as `hung-backer`, with failovers of up to 5.3 s.

**How it showed.** A leader crashed as another member's disk hung. One shard had no leader 4 s later, while its neighbours had one after 1 s.

**Cause.** The member with the hung disk backed a candidate's pre-vote, and stood itself 7 ms later. Since a request for votes no longer waits for a sync, it split the vote.
Its refusal did wait for one, so the candidate took it for a slow backer, and neither stood again nor let another.

**Fix.** A rival's request counts as its answer. We took that for the whole fix, and two of the next 1,500 seeds failed alike: there the hung backer did not stand, and the candidate lacked a vote for another reason.
So a candidate that a quorum has answered, either way, waits only 1 s. Those three can elect one of them in a new term. The 4 s remain for a backer that every quorum needs.
Waiting only while the backer still answers was set aside: it falls silent after 2 s, and that is seen a second later.

**Cost.** Beside disks that are all slow, a split vote may waste one more term.

**Tests.** `a_silent_backer_is_awaited_long_only_while_no_quorum_has_answered`. The part about rivals has none: three stories of 24 to 120 runs each, one of which resumed all survivors at once, never met the split.

**What is left,** by the same tester. With syncs of 500 ms under writes a failover takes 5 to 5.5 s, and by a detour of 220 ms 5.2 to 5.6 s. d031bd6 took over 20 s in both.

## A voter that had missed the request

Found as seed 7300002342 at e58659d4, the one failure of 4,000. A leader died, a backer's disk hung, and the candidate's request to the fifth member was lost on a cut link just before a detour was found.
The candidate asked again only its backers, so it waited the whole 4 s for a vote that the fifth would have given. It now asks every voter that has not answered.
`a_candidate_asks_again_for_every_vote_that_it_lacks` fails without that.
