# Recovering without a node, and not fencing it

After a power cut a shard needs all five members, so one machine that stayed off stopped its metro until it was fenced for good. No node can decide alone to go on: with two disks possibly old,
the absent one may have a write's only copy. An operator can take that risk, and now need not give up the machine for it. The rule is in `docs/internals/replication.md`.

## What is hard

While the nodes that are left out and the old disks are two at most, nothing is: the recovery is a Raft election with a larger quorum, and the absent node is a follower that lags.
But the operator cannot know that. When `declare-lost` loses its bet, some writes are gone and the shard is consistent. A node that returns makes it worse in three ways: its log can win a later
election and undo newer writes, it can hold other entries under the same terms and indexes, and it can vouch for an old disk. So "no less safe" had to be shown beyond the promise.

| Option | Verdict |
|---|---|
| Fence the node, and lift the fence later | No. Fences merge without order only because they never end. |
| Have the node empty itself whenever it was left out | No. It would throw away a good copy every time, and the only one when that matters. |
| Mark the node in the shard's membership | No. That changes the encoding of log entries, and a node that is cut off does not read it. |
| **Leap to terms above all earlier ones** | Chosen. Every message carries a term already, so the node learns from the first that it gets, and its log loses to every new one. |

Only the chosen option was built. A term then takes five bytes in a message, where it took one or two.

## Wrong guesses

- I first kept the waiver in memory only. But two members with old data would then be back in the old generation, and with the two that were left out they are four of the old five. So the least term is in `charter.json`.
- I first let a waiver last until its holder saw a commit. A member that is cut off just before that keeps it, and can use it after the next power cut. Naming the incarnations needs no end at all, which let the whole
  waiver go into the charter and travel as a fence does. There is no new message and no new request.
- On real processes, a command that came 0.2 s after a cut skipped the cut-off node's shards, since that still had its lease and said that they served. It now waits a second if a named node answers.
- One random story in 300 found that the shards of a node that was still joining were left waiting. They get the waiver too.

## The model

`cargo test -p roost-check --test left_out` has five nodes with terms and logs that can fork, a clean stop, three entries and three restores. It runs both commands, with one node named and with two.
Those may run on, confirmed, for as long as they like.

| | States | Holds |
|---|---|---|
| `declare-lost` | 309,629 | With two old `data/` folders. Every later recovery risks writes again. One old whole folder breaks it. |
| `recover` | 1,325,677 | With two old disks, of which one may be a whole folder. Only the first recovery risks writes. Two whole folders break it. |

So a waiver is the safer of the two: a node with an old folder relearns the generation from any peer, where a fence makes peers fall silent. Each of the six rules is needed, and its shortest failure has at most five steps.
With four entries and one node named, 36 million states also held. The model has no change of voters, no uncommitted entry and no second command. The simulator has those, but only within the promise.

## What is left

- A node sets all its data aside, not one shard's, since all share one log and one store.
- It cannot tell whether a write whose commit it had not noted was acknowledged, so it [saves them all](bugs/recover-loses-a-write-silently.md).
- If a shard resumes between the command's check and its waiver, and the named node then needs a whole copy, it can set its data aside needlessly.
