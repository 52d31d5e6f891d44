# Work is restored only with all of a cut, into a fresh cluster

## The problem

Release 0.2.0 had one import for two jobs: restoring a lost cluster, and undoing a mistake in a live one. For the second, the operator deleted the object, imported the whole file, and named
the object with `--start`. Model testers followed those steps on ten real processes.

| Put back | Result |
|---|---|
| A hall, from a `--class` file | [5 of 60 refunded orders became sales with no charge](bugs/put-back-object-replies-again.md) |
| A hall or a queue, from a whole file | 4 to 6 carts had a ticket twice, or 4 or 5 sold orders said `refunded` |
| One account | 5,317 lines of errors, and [another customer who had been erased came back](bugs/live-import-revives-erased-object.md). A second try left the account empty |

Several earlier bug files are about the same import meeting live objects, and each had got a special case. The cause is one: a message in a file is right only beside its receiver as that was at the cut.
No operator can tell which objects are "safe" to start.

## The rule

| Option | |
|---|---|
| Leave out only the replies whose receivers are in use | A receiver that was deleted since looks free, and an effect has no receiver in the cluster at all |
| Have receivers remember every message | Unbounded, and a deleted receiver remembers nothing |
| Make each app's handlers harmless when repeated | Worth doing in Larkspur, but every app would have to, against the promise that a message arrives once |
| **Two commands: all of a cut with its work into a fresh cluster, or one object's data as a new write** | Chosen. The others were rejected by argument, and not built |

*Fresh* means that no object of the file's tenants has data or work, since messages stay within a tenant. The command lists and inspects the ids, and then enters the import in the ledger. A later run of that
file skips the check. Two files can both pass it, and the first can end before the second begins, so each also looks for another's beginning after its own.

That deleted `--start`, the freeing of ids that were held back, and the search for claims that an earlier run might have left. An unfinished import now simply keeps its objects with work unavailable. That would have been
intolerable in a live cluster, and is harmless in one that is not yet in service. `--start` had also been the way past an object whose pin or confinement cannot be honoured. `--place-anywhere` is that now, and keeps the cut whole.

A file for each class is no cut either, though the cluster be fresh: each is of another moment, so a hall could answer an order that had already heard it. Such files now restore no messages or effects.

## One write, whatever the size

A log entry holds 63 MiB at most, and an object has no limit.

| Option | |
|---|---|
| Delete, then import by pages | A killed command leaves the object unavailable, with its present data gone |
| Stage the rows, and copy them in one entry | Caps the size, and stalls the node for the whole copy |
| Two prefixes for data, and a flip in the header | No wait at all. But every read, the snapshot feed, moves and exports would have to ask which prefix is current |
| **Stage the rows, commit in one entry, and let the owner move them in paced steps** | Built. Nothing changes on the path of an ordinary call. The rows are written twice, and calls wait for the second time |

The steps reuse the header's `importing` flag, which already holds mail and stops snapshot reads. An alarm makes a new leader go on unasked. Calls wait in the object's queue and are not declined, so no delete,
move order or second import can meet the half-moved state. An export that cuts it takes the staged rows as the object's own. Rows that never get their commit are dropped by an ordinary task, which moves with the object and
keeps an empty one from retiring, so the header needed no new field.

Three smaller choices:

- **A restored timer keeps its lineage.** With a new one, a billing timer that had rung since the export would charge again, and once more for each repeat of the command.
- **The live idempotency records stay.** A client that repeats a write from after the export gets its first answer, and does not redo what the operator has just undone.
- **Each put-back begins a life.** A hall names payments by its life and a count, and the count has gone back.

## Figures

`roost dev` with ten processes, in the optimised test profile, on 32 cores at a load average of 50 to 70. Three runs each. One client read the object, and another wrote a second object in the same site, every 10 ms.

| Object | Command | Longest read of it | Longest write of the other |
|---|---|---|---|
| 7 bytes, in a file of three objects | 0.13 to 0.20 s | | |
| 7 bytes, in a file of 1,000,000 (349 MiB) | 2.9 to 3.4 s | | |
| 10 MB in rows of 1 kB | 0.67 to 0.83 s | 0.10 to 0.18 s | 19 to 94 ms |
| 100 MB in rows of 1 kB | 4.5 to 5.5 s | 1.0 to 1.2 s | 26 to 33 ms |
| 1,000,000 rows of 8 bytes | 9.2 to 10.3 s | 503 after 4 s | 58 to 129 ms |

So the wait is short up to about 100,000 rows. If much larger objects must be put back with no pause, the flip of prefixes is the design to build.

Of 20 commands for the 10 MB object that were sent SIGKILL at a random moment, 8 had changed nothing, 3 had committed and the owner finished them, and 9 had ended. None left a mixture.
In 200 simulated seeds of moves and crashes, every linearizable and snapshot read was of one whole state, at its own version. Seven bugs were planted in one build, and the seven stories that are meant for them
failed: no alarm, no staged rows in an export, no receipt, a new lineage, no new life, no dropping of staged rows, and snapshot reads of a half-moved object.

## What it does not do

Other objects are not told. A hall that went back to the middle of a sale had forgotten 43 of its 60 sales, whose orders and tickets stood. Only the app can mend that, and the command and the manual say so.

Every import waits for `finish-upgrade`. An owner of 0.2.0 cannot replace data, nor say whether an empty id has work. A whole import could have gone by a weaker check there, but a cluster
that is fresh can as well be founded by the new release.

## A wrong guess

We first took any open entry in the ledger as proof that its file had found the cluster fresh. But 0.2.0 wrote such entries in live clusters too, so a run that it began would have been taken up, and revived deleted objects.
Only entries from after the upgrade count now.
