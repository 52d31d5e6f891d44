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

## Deletes then filled them

"Every delete now passes" left a way open. A `DELETE` of an id that has nothing still keeps its key. On five real nodes of 0.2.0 with disks of 32 MiB, which were refusing growth at 17 MiB,
12,708 such deletes with ids and keys of 200 bytes stopped a node. A turn that removes a row which is not there passed in the same way.

Now a removal counts only if it frees something. What the others add, and any kept answer that is larger than what was freed, comes out of an allowance of 256 KiB a shard in 15 minutes.
In the same trial, 1,956 of 53,174 deletes then passed, and the disks stayed at 17 MiB.

| Option | Against it |
|---|---|
| Answer such a delete, and keep no key | A late copy or a repeat could delete what was written after room returned |
| Refuse them all | One id that has already gone holds up a clean-up, as it did before |

A clean-up that meets more than about 1,500 gone ids in one shard gets 429 for the rest of them, unless it sends no keys. A new leader starts a new allowance.
`removals_that_find_nothing_leave_only_so_many_keys_in_a_full_shard` is the test.
