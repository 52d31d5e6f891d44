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

**What is left.** Up to two members of a shard can still fill and stop, as can any that timers, messages or moves fill. Each needs an operator to add room.
`known_bug_a_node_whose_disk_is_smaller_than_the_others_does_not_fill_it` shows the first.

**Test.** `growth_is_refused_while_there_is_still_room_to_delete`, which was expected to fail. It now also checks the refusal's code, and that writes pass again after the delete.
Mounting a small disk needs rights, so `small_disk.c` stands in for one.
