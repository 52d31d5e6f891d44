**Open.** Elections beside slow disks end, but can take over 5 s.

Found by a model tester of [that fix](slow-disk-no-election.md), on a busy machine.

**How it shows.** With syncs of 500 ms on one survivor the last object answered after 4.9 to 6.8 s, and on all of them after 10.9 to 12.5 s. With 1.4 s on one it took up to 39 s. Shards that won their first term took under 5 s.

**Cause,** by reading. Only the candidate waits for slow disks. A voter waits 250 ms at first, from before its own sync, and then deposes the candidate.

**A fix.** Not tried. A voter's wait could begin once its vote is synced, and allow for as long a sync at the others.

**Test.** `known_bug_every_shard_fails_over_in_time_though_all_disks_are_slow`.
