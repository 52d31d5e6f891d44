# Refused calls still filled disks that refused growth, and some reads were refused

Covers `keyed-calls-fill-disks`, `reads-refused-on-full-disks` and `rush-overshoots-small-disks`. A model tester of [the fix for full disks](k27-full-disks.md) found all three in it.

| How it showed | Cause | Fix |
|---|---|---|
| 54,000 tries for a taken seat, each under a new key, ended three nodes with disks of 64 MiB | Only the handler's changes counted as growth, and a refusal is kept under its key | A keyed call is refused unless it removes something |
| A `GET` got `disk_full` | Its object had yet to migrate, and that writes | Reads always pass. Each object migrates once |
| Thirty writers of 1 MB ended nodes with disks of 256 MiB | The reserve shrank with the disk, and what twenty shards have in flight does not | The reserve is at least 192 MiB, or half of a smaller disk |

That first refused the `DELETE` of an object that had gone, so a clean-up could not be run again. Every delete now passes.

**Cost.** A full shard refuses a keyed call that would have changed nothing. A disk of some tens of megabytes can still be overrun, so the manual asks for 1 GiB.

**Tests.** `a_full_shard_keeps_no_key_but_that_of_a_removal` and `a_full_shard_answers_a_read_that_migrates_its_object`, which fail without the fix. The larger reserve has none.
