# Saving the survivors of a lost metro

With one metro dead, `export`, `list` and `failed` all failed, since each needs every shard, and first the ledger. The runbook's way out was a new cluster from the last export, which threw away the healthy metros' acknowledged writes.

## What is restored

The rule is that work is restored only with all of a cut, into a fresh cluster. Three readings of it for a partial file:

| Option | Verdict |
|---|---|
| Data only, as for a file of one class | No. Every survivor would lose its timers and its payments in progress, though its part of the cut is whole. |
| The partial file with its work, then `import --only` for each lost object | No. Pending messages start first, find the lost ids empty, and create them anew. And it takes a command for each object. |
| **One import of both files:** the survivors with their work, and the lost objects' earlier data | Chosen. It reuses the rule that no work starts until the whole file is in. |

Which of the earlier objects are lost, and which were deleted? Only their registrars know, and a fifth of those may be lost too. Taking every absent object would undo the survivors' deletes. So it takes those that were in a missing site, and lists the rest. Both mistakes are then limited to objects that moved, or were deleted in the lost metro.

## The channels

A whole export folds in each record that its receiver had not committed. A missing receiver cannot say. The first thought was to treat all its unacknowledged records as unreceived. That can export an object twice: it goes to the lost metro, comes back to another shard, and the acknowledgement dies. So such objects wait until the end, and are written only if they were not found. They lose their messages and effects, which the lost shard may have sent.

To tell those records from the others with no change to what nodes answer, the export reads each outbox twice. Each time it claims that the other kind has all been received.

## Listing

A listing goes by registrars, which name an object once however it moves. With some missing, it would omit live objects and wait 5 s for each lost one. So it then asks the owners. It exits with 1, since scripts took success to mean that the list was whole.

## What no restore can know

- **A message from the lost metro.** Take two runs that differ only in that, in one, a sender there commits a message just before the loss. The survivors hold the same bytes in both, so any restore does the same in both. `known_bug_a_message_from_the_lost_metro_is_delivered_after_the_restore` shows it.
- **An object that is filled from an earlier export** lacks its later writes for the same reason.

Only a commit that waited for another metro would end these, and that costs every write a far round trip.

A message that is delivered twice is not of this kind. Its receiver took it in the lost metro and then moved out, while the acknowledgement was lost. The receiver could carry the numbers of the channels that had reached its shard.
That is a row for each peer shard in every move, against a window of one round trip before a metro's loss, and the export already names such messages. It was not built. `known_bug_a_message_whose_receiver_has_left_the_lost_metro_is_delivered_once` shows it, and that the export names it.
