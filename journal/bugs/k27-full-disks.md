# One client could fill every disk, and the cluster could not then delete anything

Covers K27 and `storage/k27-full-disks`. The manual admitted it, and the model tester of storage showed it.

**How it showed.** On disks of 96 MiB, three nodes exited with 74 after 470 appends of 200 kB. In 70 s and 38 to 82 restarts a delete never committed.

**Cause.** Nothing admitted writes by free space. Only a checkpoint trims the log or frees a deletion, and it needs room itself.

**Fix.** The log's thread measures the disk after each sync. A member with less than 16 checkpoints' worth free says so with each reply to its leaders. Once a shard has no three live members
with room, its owner answers `disk_full` to imports and to calls that would add data. Deletes pass, and so do turns that mostly remove, and Roost's own ledger, or no node could be added.

| Option | Against it |
|---|---|
| The leader looks only at its own disk | It needs no new message. But a leader with a large disk still fills three small ones, and one with a small disk refuses while four have room |
| Refuse once any member is short | One small or shared disk stops every sale of five sites, where it used to cost one node |
| A follower refuses entries | It cannot pick among them, so it would refuse the delete too |
| Refuse timers and messages too | A checkout that was charged would not end, and holds would not lapse |
| A status of 507 | Clients of the last release leave a gateway on any retryable error but 429, and the next gateway would say the same |

**Cost.** 2 GiB of each disk, or a quarter of one under 8 GiB, cannot hold new data. A `statvfs` follows each sync; that was not measured. It waits for `finish-upgrade`, since the report is a new message.

**One small disk.** Up to two members of a shard could still fill and stop. A member with under ten checkpoints' worth free now says so, and its leader sends it no entries while the others make a quorum.
It is the leader that decides, so the objection to a follower's refusing does not hold: once the member is needed, growth is refused and it gets the deletes. It counts as failed for repair, and hands over what it leads.
I first used the level at which copies end, twelve checkpoints. A story failed, rightly: a small shard fits on such a spare, and that spare was then never promoted.

**What is left.** [Timers, messages](timers-fill-disks.md) and small objects that arrive uninvited can still fill the disks of a shard that has no quorum with room. A member that is sent no entries gets no deletes either, so with no spare it needs an operator.

**Test.** `growth_is_refused_while_there_is_still_room_to_delete`, which was expected to fail. It now also checks the refusal's code, and that writes pass again after the delete.
Mounting a small disk needs rights, so `small_disk.c` stands in for one.
