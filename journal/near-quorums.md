# A member is replaced at once if the quorum has turned distant

## The problem

After a site and one more machine were lost in a metro of four, commits waited for another continent for 14.5 s, though the machine's sibling was free. Repair gave the member 10 s to restart, and then 4 s to rule out spares that were silent too.

## The rule

If fewer than three near voters answer, and near spares could make up three, a voter is replaced after 1 s of silence, by the first spare that answers a ping. The steps are those of any repair, so safety rests on nothing new. In every other case a member still has 10 s.

| Option | |
|---|---|
| Shorten the 10 s everywhere | Every restart would copy twenty shards. |
| Keep a sibling as a learner | No copy to wait for, but a sixth copy of every entry, all the time. |
| [Stand-ins](no-more-stand-ins.md) | Quicker for large shards, and they caused six bugs. |
| **Skip both waits, only where that ends distant commits** | Chosen |

The roofline is the second of silence, three distant commits and the copy. A large shard takes as long as its copy does.

## Figures

In the simulator the sibling votes 1.7 s after the loss, where it took 14.1 s.

## What went wrong

- The member that had just been replaced was made a learner again, since its last answers were still fresh enough to count it as up.
- Near voters were first counted by the anchor's list of neighbours, which drops a site that is being retired. So a dead member took the spare that a leaving one needed.

## The cost

In a metro of three sites with two nodes each, a restart of over a second now copies the node's shards to its sibling, and back.
