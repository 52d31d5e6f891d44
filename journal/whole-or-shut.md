# A restored tenant is shut first, and opens only with all that it rested on

## The problem

Model testers found eleven ways in which a restore of 0.5.0 went wrong, and in nearly all every command exited 0. Five came of the order of steps, and of three records that each knew a part: the map's stage, the ledger's
unfinished files, and a flag on the app. Six came of state that lay outside the objects, and that nobody had listed.

A fix also had to work in mid-upgrade, when a restore is most wanted. So it could add nothing that a node of 0.5.0 must read. Only the chosen designs were built, and the others were rejected by argument.

## One state for each tenant

A tenant is open, or *empty*, *filling*, *whole*, *reconciling* or a *rehearsal*. An import checks, shuts, begins, brings and ends, in that order.

| Option | |
|---|---|
| New stages in the map | The plainest. But 0.5.0 could not read them, so the old order would have had to stay beside the new |
| New fields in the old changes | A node of 0.5.0 drops them as it passes a change on |
| **Work the state out from the list of changes** | It needs only that an import's beginning names every tenant that it has shut, and comes before the app |

To shut before the check for freshness would close the last gap for clients, but a mistyped `--dir` would then stop a live shop. So the check runs before, and again after.

The ledger of 0.5.0 opens no tenant while a file is unfinished, so giving up one tenant must still end the file. The first plan was to begin it again for the others. A kill between the two changes would have
lost their doubt. Now such an end simply does not count for a tenant that is still shut.

## What comes back

`tenant_setup.rs` takes the configuration apart field by field, so new state does not compile until somebody has said what a restore does about it. A test does the same for Roost's own classes.

| Option | |
|---|---|
| Bring everything | A key that was removed after the export would work again, and a rehearsal would reach the bank |
| Name everything | A block must be in force before the first object, and no operator can type a run's place |
| **Bring what restricts or records, and name what opens a door** | Chosen |

Each kind has a doubt of its own, so that a script which accepts `no-backup` still fails for a secret.

`resume` has no file, so the import leaves it the list. That is kept in a bookmark, the class that `roost each` uses, since every 0.5.0 node can lead one. The requests for it are new, so one node must be upgraded.

## Reading Roost's own objects

The places of `roost each` are right only as of the cut. As records they would have made the file unreadable to 0.5.0, so they are in the header, which is written first.

A live export reads them in a pass of its own. That would have walked every object's name, so a pass now keeps to its tenant and class, which helps `--tenant` too. From a store, a further pass would have
read every log a third time. They come with the first one instead, which reads what lies between the shards.

Blocks and `node.toml` are in no shard, and a store has no node to ask. While a backup runs, nodes merge both into one bookmark. A cut within about 10 ms of a new block lacks it. If that file has blocked work and no
block at all, the import says so.
