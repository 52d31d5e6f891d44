# Far links get a thread, and a full driver lends out its near ones

**Problem.** At full size one driver read and wrote 230 links. On the two hottest owners, which had two thirds of all misses, links were 45% of its profile: reading and decoding 17, writing 13, encoding and TLS 11, and most of 9 in other system calls.
A near write waits for about four of such a driver's rounds. Snapshot copies were two thirds of all bytes.

All figures are dilated: 240 sites, 2 million requests/s, seed 1, one second, and one run of each. Most ran beside compilers, which makes all work dearer. Client threads do the same work in every build, so their cost is given as the measure of that. It is 80 µs a request on a quiet machine.

## The roofline

A hot owner takes 51,000 calls a second and sends as many replies, in 20,000 packets each way. A packet costs about 8 µs to write and 5 to read, and a call about 3 µs to decode and encode.
That is 40% of a core, however it is arranged. Only fewer packets lower it, and they cost time. So the aim was to take it off the thread that writes wait for.

## Options

| Links | Near p99, ms | `lon6` beyond its path, p50 / p99 | Links' threads, µs a request | Client threads |
|---|---|---|---|---|
| All on the driver | 98 | Overloaded | | 91 |
| Far ones on a thread | 14.5 | 5.1 / 10.8 | 10 | 95 |
| The same, after shards' steps left the driver and rests were reworked | Overloaded | 5.9 / 12.9 | 12 | 100 |
| That, with near ones on a second thread on every node | Overloaded | 2.1 / 4.5 | 70 | 83 |
| **Only a full driver lends them.** Hot objects had also been moved apart | **10.2** | 2.7 / 5.9 | 63 | 102 |

The overloads were one full shard, which other work has since split. So the owners' own stages say more than the p99. The far thread alone took their time to reply from 5.5 and 6.0 ms to 3.3 and 4.0 at the median, and a packet's wait from 0.60 and 0.85 to 0.36 and 0.44.

The third and fourth rows are of one commit, but not of equal cost, so they overstate what the second thread gains. The fairer pair is the third and the last, at the same cost: on the two owners a packet waited 0.51 and 0.38 ms at the median, and now 0.08 and 0.06. The fourth is the kept code with a threshold of nothing.

**Which links are far** follows from the map. I began with the 7 ms of a near write, but a follower's news of a commit goes to a gateway that may be a metro's width further off, so it is 10 ms. A node's four nearest sites are near at any distance, so a small metro's commits wait for no beat, and a cluster of five has no far link.
When the map changes a link's side, its connection is closed and the other thread dials.

**The beat is 1 ms,** since a read from a region's holder waits for four and has a target of 20 ms. It saves wake-ups more than packets: the median far link carries under 20 packets a second. A far link's tolerance has two beats more, or they would look like a slow link.

**Lending goes by processor time,** not by a count of messages, so that it also follows a slower machine. The whole set of links moves, with its queues and connections. In debug builds it also moves at random, since no test can count on filling a driver.

## Copies

Counted for each request while copies were still filling, which is a fifth more than over three seconds:

| | Bytes |
|---|---|
| Before | 2,150 to 2,290 |
| Heavy batches go straight to their holder. A hot owner shed calls in this run, so it is too low | 1,720 |
| And each row is sent once. Nodes sent 15% more packets | 1,741 |

A distributor exists to save packets, but every byte crossed twice. 99% of the bytes are in streams with batches of 1 KiB or more, and sending those directly adds about 2% to all packets.
A hall's counts and chunks of seats change with every hold, so merging halves its changes on a beat. It gains 6% on a chat. Counted in the streams themselves, it saves 145 bytes a request, and the direct way about 450.

## Wrong guesses

- **That far links were most of a driver's sockets.** Their thread takes 10 µs a request. Near links were still 43% of a hot driver, since a site in Europe has 30 peers within 10 ms, and they carry the calls.
- **That a beat after every round was free.** A watch then took 250.3 ms to follow a failover on another continent, and its test allows 250. Now a node may be 16 rounds ahead of its beat, so a quiet one never waits.
- **That a thread could hand its messages over as they were.** One that was read before its sender was fenced could reach the core after the new map. The driver now drops those, and gives the core each map itself.

## Not built

- **The far peers' transport on the far thread.** All of the transport is 11% of a hot driver, and far peers are under half of its packets. It already visits only the peers that a round touches. Detours cross between near and far links, so both halves would need the other's state.
- **Copies that pass from the far thread to their own without the driver.** It passes them on as unread bytes, and all its work for copies is under 4% of a hot driver.
- **Compression.** Rows of JSON would shrink several times. But the benchmark's texts are far duller than a customer's, and sizes would leak what one tenant's rows have in common with another's.

## What stands in the way

**Lending costs processor time, and too many nodes do it.** A driver fills spare time with rounds, so the median one is 78% busy, and 92% where work is a quarter dearer. In the last run most nodes therefore lent, and a request took 338 µs, or about 270 at the usual cost. Only a few metros gain from it. The length of a driver's batches may be the better sign.

**The hottest thread of links is now full itself,** at 91% on `lon6`, with 33,500 packets a second. That owner and `tyo7` have 94% of the misses that are left. Fewer packets are the only cure: each batch writes to every gateway within 10 ms.

**Bytes miss the target of 1,000.** Replication and calls take about 600. Streams take about 390, since each write to a shared object goes to 28 regions, for about one far read in 80 writes. That ratio is the same for hot and cold objects, so no choice among objects lowers it, and a tenth of far reads missing their copy fails their p90.
Holders' pushes to their subscribers take 260 to 385 more. The next step is to keep a hot object's *answers* in a region instead of its rows: the ten busiest are a quarter of the streams and, I think, most of the pushes.
