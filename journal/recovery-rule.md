# Which disks a recovery may trust

The rule and its argument are in `docs/internals/replication.md`. This is how it was chosen. Only the chosen options were built; the others were set aside by reasoning.

## The problem

The old argument was "all five vote, and at most two are bad". It counted among the five that the *candidate* knows, and it took a member's word for being intact.
Both failed: [one old disk](bugs/k8-one-old-disk.md) brought back a past five, and emptied disks passed for intact ones, as a [tombstone](bugs/empty-disk-passes-as-tombstone.md),
with part of a copy, or as a [founder](bugs/old-charter-voids-disk.md).

## Keeping a past membership from returning

| Option | Why not, or why |
|---|---|
| Excuse only nodes that were declared lost, and let removed ones veto for ever | The same story works with `declare-lost`. And a member that missed the end of a repair would wait for a removed node for good. |
| Also wait for the five that the map would choose today | No proof: repair picks the nearest five that *answer*. It would also wait for dead nodes that are no members. |
| Record every change of voters in the ledger | One dead node makes twenty changes, which every node keeps for ever. The ledger's own shard may be the one that is stopped. |
| **A fence carries a committed entry of every shard** | The excuse arrives with its condition, in one piece of news. It needs no agreement, since any committed entry is true and the highest wins. |
| **Each member notes such an entry when its voters change** | The fence's landmark does nothing for a former member that was not fenced, and whose tombstone went with its disk. |

The first plan was the membership's *index*. An index is not enough: a deposed leader's uncommitted tail can be longer. Term and index compare as logs do.

The candidate's own check belongs in the count of votes, not in whether it stands: a whole member gets a stand-in's log only by asking for pre-votes.

Landmarks are an extra field of `charter.json` and of its news, which the last release ignores. So they work before `finish-upgrade`, which sends a full set for the fences
that the last release made. They are not in the configuration's digest, or each change of voters would rewrite every node's file.

## Remembering an empty disk

| Option | Why not, or why |
|---|---|
| Never let an empty member take a tombstone | It mends one path of three, and an emptied former member would never be healthy. |
| Count every unconfirmed partial copy as emptied | No new record. But a member that had only fallen behind would, with two real losses, stop the shard for good. A test holds this. |
| Copy only from an entry that names the new incarnation | In a recovery no such entry can commit before the copy ends. |
| **A mark in the log, set before the first thing is taken, cleared at confirmation** | A record of disk format 4. Until `finish-upgrade` it is only in memory. |

The member is confirmed only once the *clearing* is synced. Otherwise it could look healthy, lose power, and count as a third bad disk.

## The model

`cargo test -p roost-check --test recovery` shares no code with the core. It has up to eight nodes, and asks of each state who could win. A log is only a length, so it has no terms,
uncommitted entries or second round, and a member notes its landmark at once. The stories and the simulator cover those.

| Bounds | States |
|---|---|
| 3 replacements, 2 fences, 1 spoiled disk | 3,085,496 |
| 1 replacement, 1 write, 1 fence, 3 spoiled disks | 4,027,186 |
| 2 replacements, 3 spoiled disks | 2,116,607 |

The first row with two spoiled disks did not end in five minutes on two threads.

The model also checks that some log *can* win whenever at most two disks are bad, so no landmark or mark stops a shard within the promise.

| Without this rule | The shortest loss |
|---|---|
| Every voter votes | One old disk and two that lag |
| None votes for a shorter log | A write that one member lacks |
| At most two are fenced or emptied | Three emptied disks |
| A tombstone counts as emptied | A fence and two emptied disks, one of which a stale member dismisses |
| The mark outlasts a copy | Three emptied disks, one with a short copy |
| A fence brings landmarks | A replacement whose three witnesses are fenced, fenced and restored |
| A member notes its own | A former member's old data, beside two restored folders |

## What it costs

Nothing was timed. An emptied or new member is confirmed one sync later. A node rewrites `charter.json` at most twice a second while its shards change voters. A fence
adds about 20 bytes for each shard to it. Putting every node's `data/` back from before a change of voters or a fence now stops the shard, where it lost writes silently.

## What is left

- A former member whose whole folder is restored, or that lost its disk before it noted a change, counts as a bad disk. No rule can do without that: five restored folders are a cluster.
- [Fenced attesters](bugs/fenced-attesters-vouch.md) can confirm a whole folder that is restored from before `finish-upgrade`.
