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

On real processes, in a metro of four sites with two nodes each and 4,000 small objects, at 1,000 writes/s. One run each, side by side on one disk. The p99 of the surviving sites' own writes, in ms, for each half second from the loss:

| The three nodes are | |
|---|---|
| Killed | 105, 100, 105, 4.9, 4.7, 78, 34, 13, 5.0, 4.5 |
| Silent | 105, 103, 108, 64, 12, 78, 9.5, 15, 4.7, 11 |

So distant commits end after 1.5 and 2 s. **The later spikes miss the target of 10 ms from 3 s on,** and others of up to 61 ms came about 8 s after the loss. They fell in the same half seconds in both clusters, as did one of 37 ms before the loss. That points to the busy machine, but they were not traced. Nothing was run dilated, at full size or with large shards.

## What went wrong

- The member that had just been replaced was made a learner again, since its last answers were still fresh enough to count it as up.
- Near voters were first counted by the anchor's list of neighbours, which drops a site that is being retired. So a dead member took the spare that a leaving one needed.

## The cost

In a metro of three sites with two nodes each, a restart of over a second now copies the node's shards to its sibling, and back.
