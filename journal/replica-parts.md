# A replica in parts, and one window, backoff and failure detector

## The problem

`Replica` and `Leadership` had public fields, and methods in a dozen files that could each reach all of them. Nearly every method began by
asking which role it had. Three senders kept their own queue of what was unacknowledged, and four places timed a peer's silence.

## What was done

Each idea in `shard/` has a folder, and the folders are layered as its `mod.rs` lists them. Three conventions became types:

| Convention | Now |
|---|---|
| Check the role before touching its state | Only `Replica` matches on the role. `Leadership` and `Follower` have no way to ask |
| After `step_down`, touch nothing of the leader's | A leader returns `Err(StepDown)`, and `Replica` drops it |
| Whatever confirms a member must also make an ack due | A follower acks whenever what it would say differs from its last ack |

The parts have a `validate`, which the shards' own tests run after every batch and the simulator at every patrol. With 100 seeds the simulator
printed the same tally before and after (990c90f), and again for the shared pieces below (5130d07).

One thing did change. A member that was removed used to remember the entry that had once confirmed it, so if it was added again in the same
incarnation it could compare its synced log with that old index. `Confirmation` is now an enum, and a removal resets all of it. No test had shown a fault.

It cost lines: `shard/` without its tests went from 6,559 to 7,327. Of the 768, 185 are signatures that now name what they use, 167 are comments and
92 are `validate`. One struct that holds the context, the host and the member would shorten the signatures. It was not built, since every part could then reach all three.

## One of each

| Piece | Used by |
|---|---|
| `SendWindow` | The copier, the channels between shards, and links |
| `RetryTimer`, `backoff` | The copier and a leader's appends; handovers, probes of paths, and searches |
| `Liveness` | A leader for each follower, a node for each peer, and links |

What stays apart is different in kind:

- **Appends keep no window of items.** The log holds them already, once for all four followers, so each needs only two indexes.
- **What a timeout means.** A channel goes back to its oldest record, since its receiver reports no gap. The copier and a leader send one probe and go back only on a reported gap.
  A link sends by another path within milliseconds, and then gives up. A channel's wait also grows in equal steps, and doubling it would have changed behaviour.
- **The three users of `Liveness` share no state.** A node that answers packets may still have no part in a shard, so a follower counts only its acks in that shard.
  A link falls silent when its packets go unacknowledged, and not when it is merely idle. Lapses measure lateness, which is no silence at all.
- **Snapshot copies** share the [copier's](copier.md) pages and pace, but nothing acknowledges them.
