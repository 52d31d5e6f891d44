# A failover that needs a slow member could miss its 5 s

**Found** by `a_shard_fails_over_in_time_though_its_third_member_is_slow`, when other changes gave its seed 4 another story. Two members are dead, and one of the other three is 500 ms away. So every vote is needed, and each lost term costs over a second.

The story's nine seeds had hidden it: 4 of 300 failed, and the worst took 6.1 s. Traces showed four causes.

| Cause | Fix |
|---|---|
| The slow member came first in the succession, so the quick ones kept giving up their pre-votes for it, while it let them try first. After its second, all stood at once | A member that has a prompt backer does not give way to a late candidate |
| The slow member let others try only once, so it split the next term too | It waits again in each term |
| After a handover the successor awaited only the old leader's vote, and gave up before the slow one came | It awaits every voter. `a_successor_waits_for_the_slow_vote_that_it_needs` tests it |
| Two quick members stand on the same packet of late pre-votes, since a reply still counts after its candidate has given way and begun again | **Open** |

The first two fixes left 3 of 300, and the third leaves 1 (seed 248, 5.1 s). The story is unchanged.

Counting only replies to the present campaign would end the fourth. But a rival that cannot win could then keep a candidate from ever finishing, which is worse. It has no `known_bug_` test yet, since only a rare seed shows it.
