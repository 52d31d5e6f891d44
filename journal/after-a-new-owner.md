# What falls on a new owner

The four changes to the node [were later taken back](tuning-that-was-taken-back.md). Three were [written again](a-lost-site-at-peak.md).

After a site was lost at peak, an orphan waited 801 ms in one full-size run, and 927 and 870 in two later ones. The target is 400. In the first, one object seemed to change its owner 113 times.

## The 113 changes were a miscount

The benchmark sorted an object's answers by version, and counted each change of the site that they named. A write that is retried across a failover gets its first try's version, from the new owner.
So the dead owner's last few milliseconds read as many changes, to and fro. The benchmark now goes by time, and skips an answer that is older than one before it.

A unit test has the case. The run itself was not kept, so this cause is inferred. No object has more than three changes in any of the eight runs below.

## The wait

Elections were not the cause: the first orphans were answered after 250 to 280 ms in every run but one of the simulator's, whose shards were idle. The calls that had gathered then left each gateway at a fixed 16,000 a second.
That was called twice a gateway's peak. At full size a gateway has 28,000, and up to 50,000 with the clients of two lost sites. So the backlog left more slowly than it had come, and its last calls waited longest.

| Change | By itself |
|---|---|
| **A backlog leaves twice as quickly as it gathered,** and at 16,000 a second at least | Simulator, the lost metro's objects of the full size, with free work: 549 ms before and 314 after when killed, 650 and 307 when silent |
| **A snapshot read goes back to the copies** once its shard has a new leader. A session that has just written is ahead of every copy until then, so such reads had waited for the owner too | A story: the next owner ran 480 of 3,500 reads before, and under 3 after |
| **The same after a move.** The old shard sends the read back if the object has gone to its gateway's metro | A story: 975 of 2,500 reads before, and 530 after |
| **A shard is busy for reads as soon as it is,** and not from its next renewal, up to 400 ms later | The same story: 650 by itself, and 216 with the row above |

The real nodes ran as a dilated model of twelve sites. Six are Mumbai's, with the busiest sale at its full rate and the 35,000 orphans, and two of those are lost. [A patch](patches/one-sale-of-a-loss.patch) has that, and the simulator's loss.
Each figure is one run, beside four others. That build lacks the last change. Runs marked * had a node over its eight cores.

| | Longest wait for an orphan, ms | The metro's calls over 400 ms | Over 10 ms | Shed, and retried |
|---|---|---|---|---|
| Before, silent and killed | 660 · 653 | 9,330 · 7,350 | 28,000 · 19,000 | 0 · 0 |
| The pace alone, silent | 486 | 1,675 | 40,000 | 109 |
| The reads alone, silent and killed | 623 · 1,018* | 7,375 · 25,457 | 21,000 · 77,000 | 0 · 7,700 |
| **Both,** silent twice and killed | 465* · 373* · 433 | 2,841 · 14 · 565 | 45,000 · 26,000 · 20,000 | 293 · 0 · 0 |

So **400 ms is still missed in two runs of three.** The three survivors answered about 85,000 calls a second at either pace, and were offered about 70,000. A quicker pace then only changes who waits.
Once a shard says that it is behind, new calls wait for the resumed ones, and so do a full node's other objects: one waited 200 ms. We kept the pace, since the longest waits are what clients give up on.

## One run of the eight collapsed

For 2.5 s, a chat and a hall on one survivor made about 5,000 calls a second each, half of what they were offered, and calls waited a second at their gateways. One of that node's shard threads averaged 75%, and the others 27.

A shard that is taken over went to the runner with the fewest shards, and in a tie to the first. A hot object that seeks room goes to a node's first shard, which is usually on that runner. So the two met by design, and here the chat's shard most likely joined the hall's.
**A tie now goes to the runner with the least work.** A story fails without that. It does not explain why the thread stayed full after the orphans were done, and no run had a profile.
A model of Europe collapsed alike in one run of four, before these changes and with no loss. The 927 ms at full size may be this too, since some writes took 2.5 s there.

## What stands in the way

- **Successors are not chosen by load.** A longer log wins an election first. In one run a node took three quarters of the orphans and another none, until the handovers 0.6 s later.
- **A lost site's clients go to its nearest neighbours,** which are also its successors.

## Wrong guesses

- That the leader had asked for long promises, or that its successors passed the lead to and fro.
- That a second wave of waits in the simulator was a move. It came only with no shard threads, where a node runs 64 turns a step.
- That snapshot reads were most of a failover's backlog. By themselves they gained 37 ms in the one pair that did not collapse.
