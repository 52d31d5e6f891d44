# A command that cannot vouch for its result fails

## The problem

Seven known losses and holes had one shape: a command did something doubtful and exited with 0. At best it printed a warning, which a script does not read.

| Command | What it passed over |
|---|---|
| `import` | A file from 0.3.0 does not say which `expireAfter` its objects had, so they could expire early |
| `export --from --partial` | While any store was lost, a missing log file made its shard count as lost too |
| `export --partial` | With neither the ledger nor the store in reach, it had erased ids' answers |
| `export --set-aside` | It never looked at erasures |
| `move --confine` | Five nodes outside the sites kept the object's bytes in their files |
| `backup erase` | Nodes' `set-aside/` and `abandoned-writes/` could still have the id |

Earlier entries had weighed only two answers to each: refuse, and leave the operator with nothing in a disaster, or warn.

## Options

| | Verdict |
|---|---|
| Warn | What we had |
| An option for each case, as `--accept-loss` is | No. Each needs its own wording and its own check, and a command with two doubts takes three runs |
| One `--force` | No. A script that needs it once passes every later doubt too |
| **Named doubts, and one `--accept`** | Built. `Doubts` collects them, and a command settles them before the step that it cannot take back. `main` settles the rest, so a doubt that is raised can never end in exit 0 |

`backup erase` is the exception to "nothing was changed": it erases and then fails, since hiding more does no harm.

## What each needed

- **A lost shard or a missing file.** The reader used to guess from the shape of the gap. Now the cut's own charter says which store the shard sent to, and only that store's loss explains it. Two absences need no store: a log that ends, and one that begins later than retention could have reached. The second also mends the export of a time at which a metro had yet to join a restarted backup.
  A shard whose *last* files were gone still looked like one that had stopped, and so did one whose whole folder was gone, as a model tester found. A doubt for every log that ends would be accepted unread after each lost metro. So it is raised only if another shard of the same site goes on. A site whose shards all lack their last files still passes for stopped, and is named.
- **Confining.** The node that takes the order inspects the object first, and again afterwards if it was empty. Our first version did that in the command, to spare programs that confine over HTTP. But that left those with the very hole, and needed an admin's token. The acceptance is in the URL's query, since 0.4.0 refuses a body with a member that it does not know.
  A deleted id is refused while it keeps an earlier version's answer under a key. Our first check counted any key, and so refused an unused id that had only been pinned, since orders go under keys too. After that only its slot's floor is left, which any other id's delete raises too. To refuse on that would soon refuse every unused id, and a mark for each deleted id would never be freed. So that case is open.
- **A later release than the data.** The export [had stopped](bugs/other-tenants-deploys-fail-export.md) cutting again after a deploy, since a busy tenant could make it fail. It now compares only the running releases of the tenants that it exports, and ends in a doubt after 20 s, not in a flat failure.
- **`abandoned-writes/`** begins with a line that says so if the log had dropped the oldest. We did not keep more log: those writes were applied, so `set-aside/` has their outcome.
- **Timers that 0.3.0 left.** Each shard walks its alarms once after `finish-upgrade`. A walk alone would miss an import, or an object that moves to a shard which has finished, so those are looked at as they come.

## A confinement that outlasts its object

A shard now counts a confinement until all that the object left is gone. The plan named its answers and its outbox record. Reading the code for a counterexample found three more:

- A deleted object keeps the answers under its idempotency keys for 15 minutes or more. A repair copied them, and the id's next user drew them abroad by demand.
- A copy that was given up leaves answers in its target.
- A new member is sent the log that the backup has yet to ship.

The cost is that a repair with no spare site inside waits that much longer, as it did while the object lived. `--unconfine` on the id ends the wait. It all begins at `finish-upgrade`, since 0.4.0 would never lower the count.

## The test that failed one run in four

It lost New York in one cluster and London in another, and expected one of them to have had the ledger. But the ledger is an ordinary object that follows its callers, and commands pick their nodes at random. In twelve fresh clusters of 0.4.0 it was in New York six times. So both clusters kept it in one run of four.
We first guessed that the erased id had moved to its caller's metro. It never had. Our first replacement made the same mistake as the old test, and the present one loses each metro of one cluster in turn.

## Checks

The test of a later release passed without its fix. It relied on a silent node to delay the reading after the cut, but that reading asks only one node. A proxy now holds it while a write and a deploy are made.

`without_any_one_file_or_store_an_export_fails_or_is_whole` removes files and a store in turn, and `an_order_to_confine_fails_or_no_disk_outside_has_the_objects_bytes` searches the disks. Each also runs with its doubt accepted, as a planted bug that it must catch.
