**Open.** A stand-in's joint change can last for good.

Covers `replication/stand-in-change-never-ends`. Found by the model tester of replication.

**How it shows.** The far member died before it had synced the joint entry, and the paused one resumed. The shards took 17 more writes of 0.5 MB, and then gave 503, in 3 runs of 3. The story stops at the same write.

**Cause.** `has_three_copies` counts the member that has returned, so the stand-in is never copied the rows. `backed_index` counts only the new five voters, of which two are whole, so the joint entry is never backed. `replacement` does nothing else while joint, and `limit` stops feeding the stand-in 8 MiB beyond the backed entry.

**A fix.** Copy the rows to a stand-in whose joint entry stays unbacked, or change back. Ending the change early is the planted bug `EarlyEndOfJoint`, which loses entries.

**Test.** `known_bug_a_shard_with_three_whole_members_serves_however_its_stand_in_entered`, in the simulator's stories.
