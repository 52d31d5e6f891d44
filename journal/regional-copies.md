# A region is sent the shared objects of the classes that it reads

**Problem.** The median snapshot read from another continent took 125 to 153 ms in `simulated_sale`. A copy was made for a node that read
an object six times in two seconds, and the object of the median far read is read less than once in three seconds in each site.

## What to send

All three are in `551085e`, behind a constant. `simulated_sale --rough` on `rough-30`, 10,000 requests/s for 20 s, seed 11:

| | Far reads, p50 and p90 in ms | Packets for each write | µs for each request, by the model |
|---|---|---|---|
| Before | 133.5 and more | 13.67 | 754 |
| A region's demand pooled, at six reads in two seconds | 106.6 and 193 | 13.89 | 761 |
| A copy at the first read, in the region and at the node | 3.0 and 174 | 17.54 | 873 |
| Every object that two sites use, pushed | 4.1 and 13.4 | 14.44 | 778 |
| **Only those of the classes that the region reads** | 4.1 and 13.7 | 14.38 | 776 |

Demand cannot meet a p90, since the tail's reads are mostly first reads. The last two differ little here, because few carts roam in 20 s. But pushing
everything sends each cart that does to every region, and costs memory in proportion to the users. A class is cheap evidence: one read of one chat
says that chats are read here. Pooled demand stays for what is large or private, and for how soon a change is pushed.

## How it is sent

**Holders go by id, so there is a distributor.** A holder chosen by the leader would get its batch directly. But a cold gateway does not know the
leader, and a move would change the holder. Holders by id need a batch to be split, and splitting each at once would cost up to eight packets more.
So a distributor gathers for 200 ms. Stamps and proofs go from end to end, so it needs no state. These two were weighed on paper.

**Eight central sites hold.** Every holder sends to every other, and the largest region has 58 sites. With all of them holding, the round trip to a holder is
16.6 ms at p90 by the map of 240 sites, which leaves nothing for misses.

**A digest in place of sequence numbers.** A version is still the only position. One proof covers a shard if both ends have the same objects at the
same versions, however they came by them. So loss, reordering, restarts and failovers have one remedy, the inventory.

**One stamp serves many proofs.** Echoing each stamp once would double the packets. The leader adds the time that it has held the stamp, less the tenth by which clocks may differ.

**The beat is slow, and answers are followed by pushes.** At 50 ms, 240 leaders and 28 regions would send 134,000 packets a second, more than the whole
cluster did at 24,000 requests/s. At 700 ms a session that has just written would be ahead of its copy, so the owner pushes when it answers a far gateway.

**Outlines, not logs.** A new leader could rebuild missed changes from its log after a failover, but not after a move, whose last writes are in no log
entry of either shard as changes. Hashes of rows mend both, and cost nothing until then. They do cost a read of the whole object at both ends.

## Results

The commit before `5b7b41f`, against `551085e` with the later changes to `snapshot/`. Four small commits of other work lie between. Each pair has one seed.

| Topology, requests/s, seconds | Far p50 before | Far p50 and p90 now | Near writes' p50 | Their p99 | Packets for each write | Cost |
|---|---|---|---|---|---|---|
| `world-30`, 10,000, 15 | 150 | 2.1 and 3.4 | 3.07 → 3.07 | 5.36 → 5.40 | 11.89 → 12.19 | +1.5% |
| `rough-30`, 10,000, 20 | 134 | 4.1 and 13.0 | 4.46 → 4.46 | 12.45 → 12.70 | 13.67 → 14.11 | +1.7% |
| The same with `--cpu` | 125 | 4.8 and 13.9 | 5.43 → 5.42 | 13.21 → 12.84 | 14.22 → 14.64 | +1.6% |
| `rough-30`, 4,000, 20 | 134 | 4.4 and 13.3 | 4.39 → 4.38 | 15.29 → 15.44 | 16.47 → 17.70 | +4.4% |
| `world-240`, 48,000, 8 | 151 | 4.7 and 16.6 | 3.15 → 3.16 | 7.27 → 7.28 | 14.85 → 16.32 | +5.6% |
| `rough-240`, 24,000, 12 | 153 | 5.3 and 17.4 | 3.32 → 3.32 | 7.88 → 7.88 | 20.09 → 22.75 | +8.1% |

The cost is the simulator's model, which counts packets and wake-ups and not the work of applying changes. Most of it is fixed, so a still quieter cluster pays a larger share. The far p99
is 157 to 201 ms in all but the first: those reads went to the owner.

Real processes at `61e1114`, on a machine busy with other work, with no wrong answer in any run:

| | Far p50 and p90 | Near owner reads' p90, which shows the machine's load |
|---|---|---|
| `world-30`, 2,000/s | 3.5 and 10.6 | 6.0 |
| `rough-30`, 2,000/s, three runs | 5.6 and 15.9; 11.0 and 42; 35 and 6,480 | 4.8; 28; 6,513, when the generator itself ran 4 s late |
| `world-240` and `rough-240`, 5,000/s | 11.4 and 196; 11.1 and 191 | 137; 143 |

So on 240 sites of real processes the target is not shown.

## What was wrong at first

- **Moves cost more than beats.** The first version added 13 and 15% on 240 sites. We blamed renewals that failed to share packets, and changing their phases
  saved 1.4%. Counting packets showed moves: each cost six in every region. Now the old owner tells the new one, and a small copy follows on the beats.
- **A new map left copies with their old holders**, and gave the new ones nothing, for as long as an object stayed in use.
- **A read that gave up on its copy went round by the registrar**, though the copy knew the owner.

## What it gave up

The hub is gone. An object that 239 sites read 50 times a second each costs its owner 1,261 packets a second, against 1,032 with one reading site (`far_reads`).
With the hub those were 1,158 and 1,044. Its pushes are now up to 180 ms apart where they were 50.

A lost holder is not replaced until it is removed from the map. Leaders and gateways would have to agree that it is lost, and its loss costs only latency.
