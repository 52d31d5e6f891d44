# A node filled its disk and exited, though it kept a reserve

**Who found it.** CI, once, in `a_node_whose_disk_is_smaller_than_the_others_does_not_fill_it`. A model then showed it on real processes in 1 run of 50, and in 19 of 70 after a pause of 0.3 s. A model tester showed the same on a disk of 1 GiB beside a backup. While the store was away, writes got `disk_full` though the data did not grow.

**Cause.** The room was whatever the disk had last shown, and it was measured after each 4 MiB or each second. Three things were not counted:

- what had been logged since, and what the leader had in flight
- the copy of all that in the next checkpoint
- a backup's backlog, which each checkpoint wrote anew: up to 16 MiB for each of twenty shards

**Fix.** One account, in `roost-storage/src/room.rs`. The disk only reports what it measures. A byte counts from the moment that it is logged, once until it is synced and once until a checkpoint has it. All else asks that account:

| Who | Rule |
|---|---|
| The levels at which a node takes no copy, and asks for no entry | They go by what is free less what is owed |
| A follower | It drops entries that would not fit twice. Its leader hears a round trip late, and sends on whenever the others lag |
| Merges | They leave what is owed |
| A backlog | It gets a quarter of what is free beyond the reserve, since earlier copies stay until a sweep |

| Option | Verdict |
|---|---|
| Give the test a disk of 1 GiB | It hides the same mistake, which a backup shows on that disk |
| Measure more often | A measurement never sees the next checkpoint |
| Refuse growth by what is owed too | A busy node would then refuse writes up to a few checkpoints before the documented reserve. That level still goes by what is free |
| Count a backlog in the reserve | Writes would be refused to make room for it, and it must give way first |

**Wrong guess.** That pausing the node would make the old build fail every time. With the nodes' folders in memory it failed in none of five runs, and on a disk in one of nine. The tests of the account and of the backlog fail every time.

**What it costs.** On a disk that is near its reserve, a restart during an outage of the store leaves a gap sooner.

**What is left.** A leader logs its own entries whatever its room. It hands over if it can, so this takes a shard whose members are all full, and timers or messages that add to it.

**Tests.** That test as it was, `nor_does_one_that_is_paused_as_its_room_runs_out`, `a_checkpoint_keeps_a_backlog_only_in_room_that_no_write_needs`, and those of `room.rs`.
