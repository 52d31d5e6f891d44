# The stadium benchmark

**Problem.** Each cause of a sale's collapse had a load of its own, and none had buyers who act on what they see. A rush of connections, one hot queue, watches, races for seats and a lost site had never met.

**Choice.** The engine sends every request on a schedule. A buyer cannot: a hold follows from a chart. So only arrivals are scheduled, and a visit is one job that goes on by its answers.
All of them go to the same checker as any other load's. The checker knows no charts, so a chart is recorded as the counts that it adds up to, which must equal every other count at that version.
A separate program for the crowd, as `watchers --buyers` has, would cost less CPU, but would not use the client library or its three protocols.

The TypeScript client has a program of its own, which checks positions, admissions, counts, each letter of each chart and the final list of sales.

## Figures

Milliseconds beyond the network path, p50 and p99, one run each. Every buyer got a seat and no answer was wrong. Each run lost the queue's site midway.

| | HTTP/2 | HTTP/1.1 | WebSocket |
|---|---|---|---|
| **300 buyers**, 30 sites on 22 quiet cores | | | |
| A join, with its connection | 4, 110 | 2, 16 | 3, 58 |
| A hold | 2, 4 | 2, 418 | 2, 6 |
| A change of the hall is seen | 38, 122 | 40, 105 | 44, 97 |
| An admission is seen | 16, 605 | 26, 730 | 34, 840 |
| **4,000 buyers**, the same, with too few threads in the generator | | | |
| A join | 366, 488 | 174, 294 | 52, 129 |
| A hold | 6, 131 | 15, 109 | 7, 53 |
| A change of the hall is seen | 50, 214 | 426, 1,313 | 55, 176 |
| An admission is seen | 32, 807 | 57, 893 | 40, 291 |
| **1,500 buyers**, 10 sites and the mended generator on 8 cores of a busy machine | | | |
| A join | 45, 163 | 19, 81 | 16, 63 |
| A hold | 7, 73 | 4, 59 | 4, 27 |
| A change of the hall is seen | 31, 227 | 20, 114 | 17, 92 |
| An admission is seen | 43, 941 | 32, 279 | 23, 978 |

HTTP/1.1's 426 ms looked like a fault of event streams. It was the generator: a buyer was reckoned as 4 requests a second, and costs 20, since each update wakes a connection of its own.
With 1,500 buyers, one thread gave 370 ms and four gave 20.

The TypeScript program, on 10 sites, with the path included: a join took 48 and 126 ms with 100 buyers, 1,498 and 2,038 with 500, and 6,775 and 7,404 with 1,000.
Its one thread is the limit, at about 20 ms of CPU for a buyer's whole visit. The largest parts are Node's `fetch`, garbage collection and opening connections. A real buyer has a browser alone.

## Watches after a lost site

Calls in these runs waited 0.5 s at most, and the slowest admissions were seen after 0.5 to 1.3 s. The guess was that a node renews a stream only once a proof is overdue, and the simulator bore it out.
A proof is overdue 500 to 850 ms after the loss, and a busy shard has a new leader after 250. A node that had made no call then sent its inventory to the dead leader, and waited again.

My first story hid half of this. Its shard was idle, so its election took longer than the proof, and nodes that made calls were not late at all.

Now a proof is overdue as soon as the node hears of a new leader, and a node whose proof is 20 ms late asks who leads, as a gateway does for a late answer.
In the simulator, with 15 watching nodes on three continents and seven moments of loss, this is how long after a write's answer the last watch showed it:

| | Before | With the first design |
|---|---|---|
| Every node also makes a call | 440 to 655 ms | 230, as the farthest call |
| They only watch | 813 to 1,103 ms | 280 to 540 |

The first design sent an inventory at the news, whatever had gone before. One that was already on its way could reach the new leader too, and a large copy then sent its outline twice, which a story caught.
Now an unanswered inventory gets its round trip first. The stories hold that design to 250 and 600 ms. The benchmark above has not been run again.

A node that only watches cannot know sooner, since an idle stream's proofs are 350 ms apart and may wait 200 ms at a distributor. A new leader could tell every node instead. That was not built:
each handover would pay for it, and after a power cut every shard would write to every node.

## With threads

A release build in eight units, with 30 sites on 22 cores and runs of 10 s. Every buyer got a seat, the queue changed its owner, and no answer was wrong. The host was quiet for the small runs, and somewhat busy for the large.

| Beyond the path, p50 and p99 in ms | HTTP/2 | HTTP/1.1 | WebSocket |
|---|---|---|---|
| **300 buyers**: a join | 3, 59 | 3, 27 | 3, 50 |
| A hold | 1, 7 | 2, 371 | 1, 365 |
| A change of the hall is seen | 37, 105 | 40, 230 | 46, 105 |
| An admission is seen | 17, 814 | 23, 440 | 27, 464 |
| **4,000 buyers**: a join | 4, 110 | 12, 75 | 4, 78 |
| A hold | 2, 7 | 3, 15 | 2, 7 |
| A change of the hall is seen | 17, 98 | 28, 101 | 19, 192 |
| An admission is seen | 15, 740 | 10, 379 | 26, 507 |

With a far busier host, the large runs' joins took 16 to 19 ms at p50, and their holds 26 to 43 at p99.
The TypeScript program's joins took 104 and 336 ms with 100 buyers, and 1,587 and 2,001 with 500, path included. Its one thread is still the limit.

**The neighbours' 50 ms was the generator's.** Their worst second had about that p99 with any number of buyers. The history showed calls to all sites ending late together, at 0.12, 0.22, 0.51 and 0.84 s.
Those gaps double as the process's table of files does, which stops every thread that opens a socket. The generator now sizes that table at its start. The same runs after that, on a slightly busy host:

| | HTTP/2 | HTTP/1.1 | WebSocket |
|---|---|---|---|
| **300 buyers**: a join | 3, 34 | 3, 54 | 3, 59 |
| A hold | 2, 3 | 2, 4 | 2, 3 |
| A change of the hall is seen | 45, 121 | 36, 109 | 43, 111 |
| An admission is seen | 20, 563 | 31, 545 | 22, 737 |
| The neighbours' p99 in their worst second before the loss | 5.4 | 6.4 | 5.1 |
| **4,000 buyers**: a join | 4, 31 | 4, 79 | 4, 51 |
| A hold | 3, 154 | 3, 11 | 3, 9 |
| A change of the hall is seen | 34, 285 | 19, 89 | 22, 93 |
| An admission is seen | 39, 758 | 15, 831 | 9, 538 |
| The neighbours' | 11.7 | 12.7 | 14.8 |

## Open

- **The neighbours still feel a rush of 4,000,** by 2 to 5 ms over their target. Each of those nodes had one thread, and less than a core.
