# Where the bytes between nodes go

**Problem.** At full size nodes exchanged 1,464 bytes for each request over three seconds, and 1,751 in the first. The target is 1,000. We knew that most were for snapshot copies, but not which.
**The first second now takes 855.** Overseas snapshot reads are as quick as before.

All figures are dilated: 240 sites, 2 million requests/s, seed 1, and one run of each build.

## Counting

The commit "Tap links, to count their bytes by kind" keeps all that is written to links, and [a small program](patches/tally-links.rs) decodes it. Each column is the first half second that was measured. The sum of the rows is 1.78 packets, where the nodes counted 1.74 over the whole second.

| For each request | Bytes before | After | Packets before | After |
|---|---|---|---|---|
| Holders' feeds to single nodes | **837** | 10 | 0.08 | 0.02 |
| Leaders' streams to holders | **429** | 167 | 0.08 | 0.06 |
| Rows in log entries | 263 | The same | | |
| The rest of Raft, of which 90 bytes are stamps and clocks | 148 | | 0.99 | |
| News of commits | 17 | | 0.19 | 0.17 |
| Calls and replies | 66 | | 0.28 | |
| Snapshot reads at a holder or a follower | 20 | | 0.09 | |
| Datagrams' heads 73, TLS 40, frames 19, and the emulator's times 32 | 164 | | | |
| All, with the directory, acks and frames in parts | 1,966 | 856 | 1.78 | 1.68 |

A packet counts once: under Raft if it has any, and otherwise under calls, and so on. **Packets are Raft's, and hardly the copies'.**

## The least that the reads need

- Asking the owner takes about 350 bytes for each of 95,000 far reads a second, or 17 for each request. But it takes 150 ms.
- To answer nine in ten within their region, that must hold nearly every shared object, since reads are spread evenly over the logarithm of rank, and the tail's are first reads.
  The cluster changes 33 bytes of rows for each request, by four followers' 115. Merged over a beat that is 12, and 27 regions make it 320.
- So streams were within a third of their floor, and only a shorter encoding could lower it. The feeds had no reason to be there at all.

## The feeds were nearly all waste

A node that reads an object three times a second asks its holder for a copy. Every node reads the ten busiest that often, once for 800 writes.
Each began a copy, took up to 768 KiB of pages, and found it too costly at its first review. It then fell silent, and **its holder went on pushing for 1.5 s.** That happened as a sale opened, when there is least to spare.

| Option | |
|---|---|
| No copy for reads beside a holder | It deletes most code. But an object that is read often and seldom changes would fill its holder |
| The gateway counts versions between its reads | It needs no message. But a counter's thousand writes merge into ten bytes, and it would be refused |
| The holder pushes only against credit | Exact, but the pages are sent before the credit runs out |
| **The node first asks what a copy would cost** | Built. A budget of zero gets a quote from the holder's own copy, and also ends a subscription |

A watch needs no quote. A copy is begun if its changes come to under 256 bytes a read, and kept up to 1 KiB as before. Reads that nodes answer themselves fell by 0.8%, so those copies had bought next to nothing.

## Compression

Timed on the tapped batches, with warm caches. Batches were 417 bytes a request.

| Each batch | Bytes | µs a request to compress | To undo it |
|---|---|---|---|
| LZ4, by `lz4_flex` | 162 | 1.2 | 0.4 |
| **zstd at level -1** | 137 | 1.7 | 0.5 |
| zstd at level 1 | 115 | 3.1 | 1.5 |

Backups use zstd already. Batches that now fall under 1 KiB go by their distributor, which costs 15 bytes and saves 0.02 packets.

[It had been ruled out](far-links.md#not-built) for two reasons. Sizes leak what bytes have in common, so no part mixes two tenants, and the manual states what is left.
And **the benchmark's rows are duller than a customer's.** That stands. Tables' names, JSON's keys and the heads of updates shrink for anyone, but 100 bytes of real text in each post would add about 120 to each request, by estimate.

Compressing whole links was not built. It would sit on the path of near writes, and mix tenants.

## A hot owner merged and compressed for each region

Each far write has its version pushed to its region at once, so no two regions are at one version. At 4 million requests/s the owners' copies threads were 73 to 83% busy, with 28% of that in merging the same deltas for each region. Compressing would have added a third of a core.
So a delta of 1 KiB or more is compressed by itself, once, and such deltas are sent as they are if the last merge saved under a third.
That came after the run below, and **was not timed by itself or at full size.** With four metros, and the hour's other changes, a request took 649 bytes where it had taken 773.

## What each gains

| | Bytes | Packets | CPU, µs | Overseas reads, p50 / p90 | Near writes' p99 |
|---|---|---|---|---|---|
| Before | 1,751 | 1.74 | 246 | 5.0 / 18.5 | 9.4 |
| Quotes and compression | 855 | 1.65 | 236 | 5.2 / 18.5 | 9.4 |

Client threads cost 71 µs in both. By the tap, quotes and ending subscriptions save about 810 bytes in that second, and compression 280. The first is a burst, so it gains less in a longer run.

## Wrong guesses

- **That holders' pushes were a steady cost, to be cured by keeping answers in regions.** They were a burst of copies that nobody kept. And answers would not do: a seat's and a buyer's place are asked once each.
- That a small topology would show it. With four metros feeds were 120 bytes, since each node there reads often enough to keep its copy.

## What stands in the way

- **A copy of a fast-growing object may never fill.** Pages also carry the rows that deltas have brought since the fill began. At 4 million requests/s a hot owner's pages take a quarter of its copies thread, and the overseas p90 is 156 ms. I take the two to be cause and effect, with the limit of 100,000 changed rows a second, but did not part them.
- **Heads.** Two incarnations in each shard message, and two starts in each datagram, are about 85 bytes a request. A connection could name them once.
- A node that was quoted too much asks again only as that figure fades, by half in two minutes, or as its reads grow.
