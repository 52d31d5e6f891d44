# Shards that never held anything can be voided

A new node's shards are founded by a recovery, which needs every founder and cannot tell an emptied disk from one that lost data. That stranded [nodes that never started](bugs/remove-no-show-wrecks.md) and
[replacements for two dead sites](bugs/replace-two-dead.md). But the ledger knows what no disk does: nothing enters a shard before `Enlist`.

| Option | |
|---|---|
| Found by a majority | A disk cannot tell "never founded" from "lost", so two histories could arise. |
| Let a fence void them | Fences have no order, so one could race `Enlist`. |
| Call a shard void if its node was retired before it was enlisted | It needs no new change, but a map that d031bd6 wrote does not show who was enlisted, and it helps no replacement. |
| Give the same shard new founders | The old founders' logs would meet the new ones under one id. |
| **`Refound` in the ledger** (built) | It voids the node's shards, and issues new ids unless the node is retired. The ledger orders it against `Enlist`, and each is refused after the other. |

The node proposes either only against the configuration whose shards it has looked at. Otherwise an `Enlist` that was meant for the old shards could put unfounded ones in service.
Whether a node was enlisted is read from the list of changes, which every node has whole, and not from the map.

A joining node may now be a founder of another's shards, so it may hold data before it is enlisted. Fences and the agreement on `expire_after` count it then.

A member keeps a void shard's state, since a checkpoint must describe all that the store has. It sends and takes no message for it.

**Cost.** Four shard ids for each try, so the wait between tries doubles from 10 s. A founder that is down for over 10 s while a node joins is passed over, and repair brings it back in later.
