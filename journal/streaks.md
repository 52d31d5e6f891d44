# A restart with no reboot needs no audit

## The problem

Since 0.4.0 a shard of which three members restart [audits every other shard](bugs/two-owners-after-lost-writes.md#waiting-after-all), since its disks may be old. So a metro whose processes all restarted stayed out for as long as any shard in the world was down, where 0.3.0 took 2 s. Among 240 sites something usually is.

## The rule

A leader already skipped the audit if three voters had run since it last saw the shard serve, because a process never loses what it has synced. Now that holds for a chain of processes, and the shard itself remembers.

1. **A streak** is the upper half of an incarnation. A start draws a new one, unless it proves that its disk has all that the last process synced.
2. **The proof is a mark** in `/dev/shm`, which no copy of the folder has. It names the last synced frame of the log by its place and checksum, and is written before the core hears of the sync. A start erases it, and keeps the streak only under the same boot, within 3 minutes, and if its log has that frame.
3. **A row** names the members under which the shard serves. A new leader begins no audit if three of those voters, who are also three of its own, have the same streaks and are not fenced, and no waiver came between.

The row is in the leader's log, and so is all that was committed before it. Whatever was committed later is with one of the three, and in a recovery nobody votes for a shorter log. A restarted member is as unconfirmed as before.

## Options

| Option | |
|---|---|
| A count in the folder | A restored folder brings its own. |
| A mark with only the number of the last record | A disk that is put back after an older one has served is longer than that one's mark. A story holds this. |
| The members under which it served, in a file or in the mark | The disk may be older than the file, and then lacks what the file takes for granted. In the rows, the two cannot part. |
| A new field in votes and memberships | A new format for both, where half of an incarnation is random enough. Release 0.4.0 compares all of it, and so errs on the safe side. |
| Ask one shard outside the metro | It would cover reboots, if every recovery had to tell all the others first. But it helps no cluster of two metros, and the order that skips an audit would void it. Not built. |
| Confirm a member by its mark | It would end [two crashes beside a dead site](bugs/k30-two-crashes-beside-a-dead-site.md) too. But then acknowledged writes would rest on the mark within the promise of two bad disks, and not only beyond it. Not built. |

## What a second model refuted

**The first design fell during a change of voters, and the old rule had the same hole.** It asked only for three of the *earlier* voters. If one of those three is the one that leaves, the other three of the new five can end the change, commit more, and go back to old disks. The three must be a quorum of the leader's newest membership too. That takes three old disks and a cut between two entries, and only a unit test shows it: no story stages it.

It also asked that a mark be erased before anything else can happen to the disk. A start takes the mark away as it replays, and puts it back only once the whole disk has been accepted.

## What is left

- **After reboots the wait stays,** and so it does in a container that gets a new `/dev/shm`, after 3 minutes, and before `finish-upgrade`.
- The mark cannot see a copy of the folder run on another machine. If the node is then started on the first again within the 3 minutes, its old disk passes for whole. A paused process has always had that hole. Harm takes three old disks in all.
- Each sync costs one more system call, and a shard writes one row whenever a voter gets a new streak. Neither was timed alone.

## Tests

`lost_writes.rs` among the stories kills a metro at each moment of its recovery, mixes old disks with reboots, and plants a mark that is never checked. `run_rewind_with_no_reboot` does so under random traffic. `recover_without.rs` has an old disk and a lost store on real processes.
