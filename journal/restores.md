# A restore is a state that the cluster could have been in

## The problem

A trial of 059df00 exported under 250 checkouts a second, and restored beside the same payment server. Of 1,243 orders from the last 3 s, 80 went
wrong: refunded with their seats kept, stuck for good, at odds with their carts, and one charged twice. Each object was read at another moment.
Restored versions were below those that clients had seen, and an import that was run again brought deleted objects back.

Only the chosen designs were built. The others below were rejected by argument, unless a planted bug stands in for them.

## The cut

| Option | |
|---|---|
| Pause writes while every shard notes its place | Simple, and exact for clients too. But it stops the sale for a round trip of the world, or for a failover |
| Cut every shard at one wall-clock time | Clocks that differ by more than a message takes lose or repeat it |
| Markers on every channel, as Chandy and Lamport have it | Each pair of shards needs a record, and a move's chunks go beside the channel |
| **An epoch on every letter, as Lai and Yang have it, and a planned time** | A few bytes on letters between shards. The epoch makes the cut consistent, and the time covers what clients carry from one object to another |

Acknowledgements carry the epoch too. Otherwise a sender could drop a record before its cut that the receiver took after its own. A shard is cut
*before* the entry that raises its epoch, so that the letter which brought the news can be acted on at once. Letters that wait at the output gate for
that entry get the new epoch.

Keeping each object's old rows in the log's own state would survive any restart, but would put a check and a copy on every write. Views of the storage
cost nothing until one is taken. Every member takes it as it applies the entry, so the command reads from whichever answers, and needs no leader. The price is
that an export fails if all five restart.

The export no longer lists the directory and then asks each object. It reads shards in order, which retired the per-object views and their retries.
What was in a channel is folded into objects: a batch goes back into its sender's queue. Carrying records in the file would have needed its own
exactly-once import, and would have left a sender waiting for ever when its receiver is filtered out or left alone.

A cut is one entry in each shard's log, and the header names it. An archive of the entries that follow, with a cut every few seconds, would give recovery to a point in time.

## Effects' keys

A consistent cut does not stop a second charge. An order that is still reserving at the cut is charged by the old cluster a moment later, and again by the restored one.
The key held the object's time and version, which differ. Leaving those out and counting effects instead would give the restored cluster's *other* effects the keys that
the old one had used, and the payment server would answer them from memory.

So a key is a hash of the chain of causes, from the request to the effect, with the effect's arguments. Each task and message carries 16 bytes for it. Steps are named by what they are, not
numbered, because a turn may find other state after a restore and start other things beside them.

We thought that this was enough. The simulator said no in 6 of its first 12 seeds: the old cluster charged an order, the hold had lapsed by the restore, and the restored order
failed as "nothing was charged". No runtime can know that, so Larkspur now refunds an order that fails after a restore. For the reverse, an order that the old cluster refunded, the payment
server must decline even the repeat of a charge.

## The floor

Adding a fixed step to the file's floor fails when one file is restored twice: both clusters start at the same number, and the first one's clients go back. Only the clock orders the two, so the
floor is the time in microseconds. It is a row of each shard and not part of the charter, since a leader with an old charter would give low versions.

## Importing again

A slot's floor cannot tell "deleted since" from "not yet imported". Marking the file as finished leaves the same hole while an import is unfinished. So each object gets a receipt for the file,
which goes to its registrar when it retires. That is one small row for each imported object, for good.

## Figures

In the simulator, 1,000 seeds of checkouts under moves, crashes, pauses, lost disks, lost packets and clocks up to 300 ms off restored 86,553 orders, and none went wrong: 47,327 were sold, 32,703 refunded,
and 6,523 never charged. About half of the restores come ten minutes late, when every hold has lapsed. Each part is needed:

| Planted bug | Seeds of 100 that fail |
|---|---|
| Letters' epochs are ignored, which leaves a cut by the clock | 42 |
| Mail in a channel is left out | 100 |
| Keys are made from the object's version | 87 |

On ten real processes, once each, on 32 cores that other builds had loaded three times over:

| | |
|---|---|
| 346 checkouts a second, while the hall moves and its node is killed | The export took 1.7 s. All 2,997 orders in the cut ended right, and none was charged twice. 372 were still under way after the import |
| The same test at 13 a second, on 059df00 | An order never ended |
| 100,000 objects | Export 1.1 s, import 4.8 s. The command peaked at 23 and 32 MiB |
| 1,000,000 objects | Export 9.7 s, import 60.5 s, with another cluster under load beside it. The command peaked at 26 and 33 MiB |

We did not measure writes' latency during an export, nor what the longer tasks and messages cost.
