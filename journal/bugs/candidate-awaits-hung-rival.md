# A candidate waited 4 s for the vote of a rival whose disk had hung

Found by the simulator, as seed 404 at 1b8006b5. [The fix for slow disks](slow-disk-wastes-terms.md) caused it. It has not been shown on real processes.

**How it showed.** A leader crashed as another member's disk hung. One shard had no leader 4 s later, while its neighbours had one after 1 s.

**Cause.** The member with the hung disk backed a candidate's pre-vote, and stood itself 7 ms later. Since a request for votes no longer waits for a sync, it split the vote.
Its refusal did wait for one, so the candidate took it for a slow backer, and neither stood again nor let another.

**Fix.** A rival's request counts as its answer, since it has voted for itself. It costs nothing.

**Test.** None in CI. The seed passes with only this change, which acts no earlier than the split. Three stories of 24 to 120 runs each, one of which resumed all survivors at once, never met the split.
