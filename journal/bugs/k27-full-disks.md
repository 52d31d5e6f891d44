**Open.** One client can fill every disk, and the cluster cannot then delete anything.

Covers K27 and `storage/k27-full-disks`. The manual admitted it, and the model tester of storage showed it.

**How it shows.** On disks of 96 MiB, three nodes exited with 74 after 470 appends of 200 kB. In 70 s and 38 to 82 restarts a delete never committed. A failed start can add a log segment, which eats what an operator frees.

**Cause.** Nothing admits writes by free space. Only a checkpoint trims the log or frees a deletion, and it needs room itself.

**A fix.** Members report their room, and the leader refuses growth but takes deletes. Followers must not pick among entries.

**Test.** `known_bug_growth_is_refused_while_there_is_still_room_to_delete`. It ends at the first node that stops, and leaves out the restarts. Mounting a small disk needs rights, so `small_disk.c` stands in for one, and answers `statfs` too so that a fix can see it.
