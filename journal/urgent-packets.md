# Packets go to the writes that need them

All times are [dilated](full-size.md), in milliseconds, and each is one run beside compilers. Runs that are compared ran at the same moment, unless it says otherwise.

## The problem

Near writes took 9.2 at p99 on seed 1, and a request took 1.79 packets. Both should fall, and [shorter rests](short-rounds.md#the-length-of-a-rest) only trade one for the other.

I made two models of the full size, which run in a minute: Tokyo and Osaka (13 sites), and four European metros (28). Each has one sale at 108,000 requests/s, whose home has its two nearest links slow. A third is one calm metro of eight sites.
The commit "Try urgent packets, fewer racers and reads that rest on entries, by variables" has their generator and the switches.

Their histories showed that **every gateway pays the same beyond its three hops:** 1.65 at p10, 2.2 at p50 and 2.9 at p90. So the p99 is about the *median* of the few gateways whose three hops take 6.8 or more. No stall is to be found, and five writes in six have 3 to spare.

## The roofline

| A write to a hot owner, beyond three hops | Least | Before, estimated from its stages |
|---|---|---|
| The generator and a client thread, in and out | 0.25 | 0.4 |
| Three packets written and read | 0.1 | 0.4, behind others |
| The owner: two hand-offs and a step | 0.15 | 0.4 |
| A sync | 0.3 | 0.35 |
| The follower's sync before it | 0 | 0.2 |
| Three rests | 0 | 0.5 |
| In all | 0.8 | 2.25 |

A calm node's driver took 85 µs a request, for 1.8 packets each way. The kernel has a quarter of that, and TLS, encoding and decoding a sixth. Those two are its floor at that number of packets: about 35 µs. The rest has no function over 2.5%, and follows the packets too.
Four packets in five carry Raft's messages, because nearly every shard had all four followers race. That rule was made in a metro of five, where every link has a packet in every batch anyway.

A hot owner's driver takes 14 µs a call, its links 13 and its shard threads 28. Handlers are a fifth of the last.

## What was changed

1. **A tight write waits for no rest.** It is tight if its two round trips take 6 to 12. Its call, its entry and its reports then leave in the round that has them, but 0.125 after the link's last packet at the soonest. A full driver has no rests, so it sends no more than it did.
2. **A driver lends its near links when packets wait 0.07 for it on average,** and no longer at 90% of a core. A calm one shows 0.025 at 70%. A hot owner's was at about 80%, with packets waiting 0.13 at the median and no rest left for change 1 to use.
3. **All four followers race only from 1,000 requests a second,** where it was 250. Between the two, three race if the fastest are unsteady, as on busy virtual machines.
4. **Three followers report to a gateway,** the best placed for it, and not four.
5. **A read that waits for a commit anyway joins the open entry,** and needs no roll call. The entry is sent after the read's turn, so its commit proves what the roll call would.
6. **A tight call takes the shortcut even if the network gains nothing by it,** since the fourth hop also costs a step and a rest. Up to half of a hot owner's replies had gone without one.
7. **Writes to sockets go in order of need:** entries, and then the furthest peer first.

## What each gains

In the Tokyo model, as the time of tight writes beyond three hops. Client threads do the same work in every build, so their cost shows how dear the machine made all work.

| Each pair ran together | p50 / p90 | Packets a request | Client threads, µs |
|---|---|---|---|
| 3 to 7, with no race of four at any rate | 2.17 / 2.91 | 1.10 | 50 |
| **And 1** | 1.67 / 2.28 | 1.21 | 49 |
| The first row, lending from 75% | 2.09 / 3.19 | 1.03 | 49 |
| **And 1** | 1.71 / 2.41 | 1.18 | 49 |
| Alone: before | 2.15 / 3.07 | 1.12 | 44 |
| Alone: 1 to 7, with no race of four | **1.60 / 2.20** | 1.23 | 46 |

Both runs of the second pair, and the one before the changes, had the instrument in doubt.

- **Change 1 needs change 2.** In two runs in which the owner kept its links, it gave 2.07 and 2.11. Its parts alone, with the links also kept, gave 2.04 for the call, 2.15 for the entry and 2.29 for the reports. So those say little.
- **Change 3,** in the calm metro: 1.97 packets a request with four racers, 1.81 with three and 1.56 with none. The median write took 4.03 or 4.04 in each. The driver's cost, beside the client threads', fell by a seventh.
- **Changes 4 to 7 have no figure each.** Together they took followers' reports from 14,800 a second on the mean node to 9,700, and about 0.15 off the median.
- **Slow links to followers count in what is tight,** so that a gateway 4 away is not passed over when its owner's commits have grown longer. It gave 2.39 against 2.47, which is within the noise.

| At full size | p50 / p99 | Over 10 | Beyond the path | Packets | CPU and client threads, µs |
|---|---|---|---|---|---|
| Seed 1, 3 s, before | 4.5 / 9.2 | 0.38% | 1.2 / 3.1 | 1.79 | 233, 68 |
| Seed 1, 1 s, after, with all work a third dearer | 4.8 / 8.9 | Under 0.1% | 1.5 / 3.4 | 1.68 | 307, 90 |
| Seed 31, 3 s, before | 4.7 / 8.6 | | 1.3 / 3.0 | 1.76 | 260, 76 |
| Seed 31, 1 s: 1 and 4 to 7, and no race of four | 4.6 / 8.4 | | 1.2 / 2.9 | 1.49 | 236, 71 |

These did not run in turn. The last began while about a third of the nodes still took the network for full, which ends all races and urgent packets. So its packets are too few.
Before the changes, work that was 1.6 times dearer gave 11.9, and twice the load 11.3 with nothing shed. Those two had the same fault, and were not run again.

### In turn

Changes 1 to 7 alone, as `463560fc` against `69843f79`, at full size over 1 s with checkpoints, on a quiet 32-core EPYC.
K is not fitted to it, and client threads cost about 110 µs a request there, against 68 on a quiet Xeon. So these are runs with all work about 1.6 times dearer.

| Before → after | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|
| Near writes' p99 | 10.18 → 9.53 | 11.55 → 10.46 | 11.56 → 11.80 |
| Beyond the path | 4.7 → 4.3 | 5.1 → 4.2 | 5.6 → 6.0 |
| Over 10, % | 1.3 → 0.4 | 4.1 → 1.9 | 4.5 → 4.5 |
| CPU, µs | 375 → 369 | 385 → 378 | 366 → 384 |
| Packets | 1.67 → 1.61 | 1.67 → 1.61 | 1.69 → 1.60 |

Two seeds gained, and one did not. All three have a hot sale in Europe, where a tenth of all nodes' link threads were 89% busy or more. The first run of seed 4 was in doubt, since a node used 8.2 cores.

## Sharing nothing

The rival design gives each core its own shards, links and gateway. Its cheap form is four nodes of two cores in each site, with clients that pick the lane. One run each.

| | Near writes, p50 / p90 | CPU, µs | Packets |
|---|---|---|---|
| The calm metro, one node of eight cores | 4.0 / 5.3 | 207 | 1.58 |
| Four of two | 3.7 / 5.1 | 456 | 3.48 |
| Tokyo, one node | 5.5 / 8.2 | 133 | 1.23 |
| Four of two | 6.1 / 9.0 | 268 | 2.05 |

It is a little quicker where nothing is hot, since small nodes seldom rest. It takes twice the processor time and packets, and the hot objects' drivers were 86 to 93% busy. So it lost, and was not run at full size.

## What else was tried

The commits "Try lending by the wait, ..." and "Try spaced replies, ..." have the switches.

| | Result |
|---|---|
| Provisional replies are urgent too | 2.11, beside 2.07. The reports come later anyway |
| A thread writes three packets, and then reads again | 1.99 against 1.60, with the instrument in doubt |
| A provisional reply waits until its link has been quiet for 0.65 | Europe's owner sent 23,700 packets a second against 24,900. Other messages fill the gaps |
| A rest lasts 0.045 for each packet, if that is longer | In Europe the two busiest followers sent a quarter fewer packets, and their threads for links went from 81% to 72%. Tight writes took 2.39 against 2.26. It may pay where those threads are full, as on the rough on-sale, but that was not run |
| Rests of 0.6 | 14% fewer packets in the calm metro, for 0.2 at the median. In Tokyo, with all work 1.7 times dearer, the owner fell 1.5 s behind in the warm-up. That is not traced |
| Every entry of a hot shard is urgent | No gain, in runs that the machine held up |
| Two syncs in flight | Not built. It would gain about 0.2, but replay takes a gap before a whole frame for damage |
| The node counts acks for its own clients | Not built. It would save about 10 µs a request, and no tight write's time |

## Wrong guesses

- That hot shards need no race of four. They were no slower without it, but a test holds that two links which turn slow together delay none of their writes. So it stayed for them.
- That the cost for each request would not fall fast enough under load. At twice the load a request takes 1.04 packets and 45 µs of its driver, against 1.79 and 85.
- That moving large values was the driver's cost. Copying is 6 to 9% of it, and is probably mostly the first touch of cold memory. Nothing was boxed.

## What stands in the way

- **The time beyond the path is still about 3 at p99, where the target is 2.5.** Writes that are not tight take all three rests, by choice. A calm metro gives 2.5 to 2.6 by itself.
- **Hot owners' threads for links,** which were 83 to 92% busy in the dear run. Each batch writes to every near gateway, and Europe has thirty.
- **More nodes lend when work is dear.** In that run the median node did, and those threads took 47 µs a request. Drivers and links together took what they had before, for the machine's speed.
