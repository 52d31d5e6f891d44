# Owner reads in three hops

Once owner reads [rested on a roll call](roll-calls.md) they took four hops, where [writes take three](three-hops.md). At peak they missed 10 ms while writes met it, though they need no sync.

| Option | |
|---|---|
| Go back to the lease | Wrong after a pause that no clock shows. |
| Log each read, and use the writes' shortcut | Three syncs for each. |
| **Followers answer the roll call to the gateway too** (built) | The gateway applies the leader's own rule, to the same stamps. |
| The gateway itself asks two members for their term, while its request travels | Two hops, and no work for the leader. Not built: a gateway cannot know that a write will be refused, and it would need its own timers and its own view of the voters. It is the next step if reads must be quicker still. |

A read may have seen an entry that is not yet committed. That wait and the roll call are separate, and each has its own shortcut. The reply names whichever are still open when it leaves.

The leader still hears the answers itself, and passes them on with its next packet. Without that, a slow link from a follower to the gateway would cost a read 200 ms.

## Checks

The model of three hops got a read before any code was written. It has no clock, so any pause is covered. It holds through elections (212,000 states), old disks and recoveries (236,000) and a change of
members (1.3 million). It fails without any of six rules: three members, the reply's voters, its term, confirmed members, a message from after the turn, and no shortcut during a change of voters.

The simulator catches two planted bugs: counting what members said before the read, and not waiting for the entry that it saw. At first it missed the former, though the stale answer was plain in a trace.
The story began the read at the very instant at which the write ended, which makes them concurrent.

## What it gains

One metro at peak with no slow links, on a quiet 32-core machine. Six shuffled runs of 4 s each, with the median and the range.

| ms | Near owner reads, p50 | p99 | Near writes, p50 | p99 | Packets a write | Requests/s for each core |
|---|---|---|---|---|---|---|
| Four hops | 5.37 | 10.78 (10.50 to 11.33) | 7.00 | 9.71 (9.33 to 10.39) | 2.56 | 6,310 |
| **Three** | 5.50 | 8.76 (8.43 to 9.18) | 7.26 | 10.13 (9.71 to 10.63) | 2.55 | 6,210 |
| Three, and [a race](two-followers-first.md#all-four-when-a-shard-is-busy) | 5.41 | 8.54 (8.38 to 8.77) | 7.08 | 9.70 (9.62 to 9.95) | 2.59 | 6,300 |

The median read gains nothing, which we did not expect. The tail, which comes from the gateways furthest from the leader, gains 2 ms. Writes may have lost 0.3 ms, though the ranges overlap, and the race wins that back.
Refusals' p99 was 9.9 ms before and 10.4 after, from some 500 in each run, and 9.9 with the race. They mostly wait for a write that is in flight, so they take what writes take.

In the simulator, with jitter, loss, slow links and its model of CPU, on two seeds:

| | Near owner reads over 10 ms, % | Near writes, % | Packets a write |
|---|---|---|---|
| One metro at peak, four hops | 5.3, 5.5 | 1.9, 1.9 | 2.88, 2.86 |
| Three | 0.49, 0.46 | 2.3, 2.3 | 2.89, 2.88 |
| `rough-30` at 10,000 requests/s, four hops | 6.0, 17.0 | 4.1, 9.5 | 21.9, 22.4 |
| Three | 2.8, 4.2 | 4.1, 9.2 | 22.4, 22.9 |
