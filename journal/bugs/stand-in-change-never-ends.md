# A stand-in's joint change could last for good

Covers `replication/stand-in-change-never-ends`. Found by the model tester of replication.

**How it showed.** The far member died before it had synced the joint entry, and the paused one resumed. The shards took 17 more writes of 0.5 MB, and then gave 503, in 3 runs of 3.

**Cause.** Two counts of three whole copies differed. The one that spares a stand-in its copy counted the member that had returned. The one that ends a joint change counts only the new five voters, of which two were whole.
So the change never ended, no repair began, and the stand-in was sent nothing 8 MiB beyond the backed entry.

**Fix.** While the membership is joint, only the new five count towards sparing the copy. The stand-in gets the rows, and the change ends by the usual rule.

| Set aside by reasoning | Why |
|---|---|
| End the change early | That is the planted bug `EarlyEndOfJoint`, which loses entries. |
| Change back, by a joint entry with its sides swapped | It needs no copy. But the backed entry would then rest on the old five while the swap could still be undone, which needs a new argument, also beside a leader of d031bd6. |

**Tests.** `a_shard_with_three_whole_members_serves_however_its_stand_in_entered` and `a_shard_that_has_outrun_its_stand_ins_copy_goes_on_once_that_ends`.

**Cost.** One copy of the shard in this case. A shard that writes over 8 MiB during it waits for its end. Not timed.
