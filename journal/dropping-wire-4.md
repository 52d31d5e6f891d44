# Only 0.2.0 runs beside this release

## The problem

The code asked in 46 places whether wire version 5 was in force, and eight known issues existed only while it was not. Raising the oldest version removes both, but a
node refuses a folder whose version in force is too old, and every released folder must open.

## How old folders get in

| Option | Verdict |
|---|---|
| Go by way of 0.2.0 | Still works, but old data would then need an old binary for ever. |
| A node raises its own folder as it starts | One node of a mistaken rolling upgrade would be cut off with no way back, and expiry would delete objects unasked. |
| Agree on the raise through the ledger | The nodes would have to speak version 4 until then, which is the code to be deleted. |
| **`roost upgrade-folder` on each stopped node** | It sets one number and allows unlabelled data once. Nodes need not have the same list of changes. |

One `--yes` replaces `--tokens-have-audience`, since expiry needs the operator's word as much as audiences do.

## What old data needed

- **Retirements.** Before 0.2.0 a retired member stayed in its rows, and nothing recorded its return. The plan was to cancel retirements of hidden members only. A shown member has the same
  hole if the app is rolled back before the upgrade, so all members' are cancelled. Editing each folder's record would let nodes with different lists of changes diverge, so it is
  worked out from that list. The cost is one more `roost retire` for each.
- **Dropped members.** Only the operator can tell one from a rollback. The command reads the node's rows and work with the check that a turn makes, and lists them. It sees only what the
  log shows as committed: the first test missed the very last write.
- **Receipts of clean stops** needed nothing, against our first guess. An old folder asked for no seconder because of its map's version, and every folder now asks.
- **Long errors in callbacks** are cut to today's 64 KiB in exports and imports.
- **Fences with no landmarks** get them from `finish-upgrade`, as before.

## `is_upgrade_finished`

| Meaning | Verdict |
|---|---|
| False during every upgrade | A program for 0.2.0 would switch its guards off again. Larkspur 0.2.0 would let users skip the queue, and open unguarded halls. |
| **Always true and deprecated, beside `is_upgraded_to_0_3`** | A gate that names its release never goes back. The warning tells whoever reuses the old name for a new change. |

## A trap

A data folder's label carried the build's newest disk format. With format 5, a node that lost its disk during the upgrade would have written a label that 0.2.0 refuses.
Labels now stay at 4, and the rolling test empties a disk before it rolls back.

## Tests

`scripts/record-release` recorded five nodes' folders and an export from each released binary, and from a cluster that 0.2.0 never finished upgrading. Together they take under 300 KB.
CI therefore builds only 0.2.0. Once, ten nodes of each older binary were also stopped or killed under ten keyed writers, and upgraded: all 25,713 appends applied once.
