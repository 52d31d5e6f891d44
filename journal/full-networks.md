# A full network

Nodes capped at 500 packets/s never recovered from a surge ([slow-links](slow-links.md#a-node-that-is-itself-behind)).
The cap is now a fault of the simulator: one queue for all that a node sends, below the links' priorities,
which drops what would wait over 2 s. It never merges packets as TCP would, and it does not count bytes.

`cargo run --profile sim -p roost-sim --example full_network` runs 60 sites of two nodes at 8 requests/s a node,
each for a new object and a tenth of them writes. For 5 s it raises the load or lowers the cap. Three seeds, and
"never" is not within 15 s:

| For 5 s | Before: answers/s | Shards without a lease | Normal after | Now: answers/s | Without a lease | Normal after |
|---|---|---|---|---|---|---|
| 25 requests/s a node | 2,960 | 3 to 24 | 3 s, or never | 2,980 | 0 | 0 s |
| 45 | 3,900 to 4,100 | 294 to 361 | never | 5,300 | 0 | 1 s |
| 90 | 2,800 to 2,900 | all 480 | never | 10,400 | 0 | 1 s |
| 300 | 2,200 to 2,300 | all | never | 33,000 | 3 to 6 | 1 s |
| A cap of 40 | 50 | all | never | 50 | all | 6 s |
| 60, from 4 and always under a cap of 200 | 600 to 700 | all | never | 5,300 to 5,600 | 67 to 81 | 2 to 4 s |

Two of the fifth row's 6 s go to draining the queue, and every shard has a lease again after 7. In the last row that takes
6 to 9 s, and the p99 is poor even before the surge.

## Wait above the priorities

I had expected to ration elections and shed requests. But the collapse begins before any election, and the scarce
thing is packets, of which a node needs only one for each peer however much it has to say. One seed, with prototypes:

| At 90 requests/s a node | Answers/s | Shards without a lease |
|---|---|---|
| Gateways shed by their backlog | 4,700 | 60, and no recovery |
| Shards' messages wait, to share packets | 5,300 | 480, and no recovery |
| Both | 8,500 | 0 |
| Shards' messages and parcels wait, and nothing is shed | 10,400 | 0 |

Shedding fails alone because a central node's packets are mostly for others' requests. On top of waiting it only cost
answers, and it would refuse calls on a network that is merely slow. The prototype still let a busy relay drown, so the
waiting moved to one pacer that sees every packet.

The pause is three times the queue's excess. With one or two times, or with pauses of 250 ms at most, the cap of 200
stayed collapsed or kept losing leases. So did a signal that drops at the first timely round trip, since all that
was held then leaves at once.

**A busy machine looks the same,** and there the pauses outlive the surge. With a slower fade, one real `surge` took 2 s
to be normal in place of 1. Starting at 40 ms and not 20 made the simulated surge of 90 take 2 s as well. As it is,
`surge` answered 84,900, 85,800 and 80,000 a second, against 81,500, 82,400 and 82,800 without, all normal after 1 s.

**Peers must be told.** A paused node's acknowledgements are late, so its peers gave it up. They now allow for the pause.
The far end of a detour cannot be told, so detours wait no longer than heartbeats do.

## Elections

Once every lease is gone, 20 shards a node poll on timers of their own: 200 packets a second, and 70 more for votes
that time out before their ballots come.

- A token bucket for retries was not enough. A member that refuses a poll hurries to stand itself, and with unequal logs
  that alone sent 150 packets a second. Holding those back too would slow a restart, whose last node relies on it. A
  bucket would also let shards that wait for good slow the failover of others.
- So lateness decides. A late ballot starts no vote, a late voter's poll hurries nobody, and shards that get nowhere
  poll together. That is 15 to 25 packets a second. With the pacer alone, the cap of 40 takes 8 s to recover from, and not 6.
- An idle cluster then elected its leaders and collapsed again. Their first entries set off detours, since with no
  parcels nobody had measured a backlog. Ballots now count as round trips, and four sites are enough for congestion.
- Suspending the searches for leaders gained a second at most, and was left out.

None of it touches leases or promises: messages only leave later, and a lease counts from before that. The `scale`
example's times and packets for a lost site are unchanged at every size. After a power cut, with 40 nodes started over
0 to 20 s, all were healthy 0.94 to 1.05 s after the last, before and after.

## What is left

Pauses bound a node's packets by its peers, not by its network. Where peers are many for the cap, or bytes are what is
scarce, leases can still be lost until the load falls. A node that hears from fewer than four sites is never paced.

## Seeing the queue sooner

Twenty sites of two nodes, capped at 200 packets a second, still lost every lease to a surge from idle to 90 requests/s a node. A count of packets for each 100 ms showed why. Nodes knew that they were
congested, yet sent 650 a second for half a second, since the queue that they saw was a fraction of the real one. Two things hid it. A round trip tells of a queue only once it has left it. And the least late of six sites is the oldest news.

Four seconds of that surge, seeds 7 to 10, or the first two or three of them. The commit "Try other measures of a full network's queue" has the last five rows.

| | Answers/s | Elections | Most of 160 shards without a lease |
|---|---|---|---|
| Before | 1,330 to 1,610 | 208 to 227 | 157 to 160 |
| Overdue round trips count | 2,620 to 2,760 | 138 to 174 | 141 to 160 |
| That, ignoring timely ones that began before the lateness | 2,770 to 2,880 | 134 to 164 | 152 to 155 |
| That, and pauses of two round trips at least | 2,690 to 2,760 | 158 to 166 | 150 to 152 |
| **That, and the median once all are late** | 3,090 to 3,110 | 6 to 24 | 29 to 44 |
| The second-latest in place of the median | 3,080 to 3,100 | 0 to 13 | 5 to 33 |
| That, for as long as the node is congested | 3,110 to 3,130 | 0 to 1 | 0 to 17 |
| That, for 5 s more | 3,090 to 3,110 | 0 | 0 to 4 |
| The median for those 5 s, and no overdue round trips | 2,830 to 3,060 | 14 to 81 | 23 to 65 |

A story then failed, rightly: a site that was cut off took that for a full network, and its first call after the cut waited 503 ms. Overdue round trips now count only after one has ended late. The table is from before that. As it is now, five seconds of the surge on seeds 7 to 9 give 3,200 answers a second and 2 to 22 elections, with 29 to 74 shards without a lease.

The rows that lose fewer leases were not taken. With them, two slow links after one hiccup would keep all of a node's links paused. That is by reasoning, and was not run. So [the bug](bugs/k31-narrow-network.md) is smaller, and still open.

## Keeping the queue in view

Leases were lost in two ways. Pauses empty the queue for a moment, one round trip is then on time, and the least of six said that all was well. And the first 100 ms of a surge queue up to 79 packets,
which is 400 ms of the network, before anything counts as standing.

`full_network --sites 20 --cap 200 --rate 0`, by seed from 7 on. The commit "Try more measures of a full network's queue" has all but the last row as variables.

| | Most of 160 shards without a lease | Elections |
|---|---|---|
| Before | 74 · 40 | 22 · 16 |
| Standing after 25 ms, not 50 | 21 · 43 | 0 · 17 |
| Heartbeats pause for 150 ms, not 100 | 47 · 7 | 13 · 0 |
| What is over 50 ms counts three times | 15 · 15, with 5% fewer answers | 1 · 0 |
| Detours pause as long as calls | 41 · 18 · 28 · 55 · 46 | 0 to 10 |
| A: for 5 s after a queue, it is enough that most round trips are late | 10 · 16 | 0 · 2 |
| B: A, with the second-latest as the queue | 2 · 0 · 4 · 0 · 4 | 0 |
| B, and heartbeats pause for 25 ms | 149 to 156 | 325 to 406 |
| B, and standing after 20 ms | 0 on all five | 0 |
| **B, and standing after 20 ms if the queue grows** | 0 · 0 · 1 · 0 · 0 · 0 · 4 · 9 | One in the last |

Two slow links cannot keep a node paused under A, since most must be late. The row with no loss was not taken: on a noisy machine two hiccups in a row would pass for a full network,
and that turns off commits in three hops for 5 s. That is by reasoning. Answers stayed at about 3,180 a second of the 3,600 offered, and nothing is refused.

## What the last leases are lost to

On seeds 7 to 30, 19 now lose 1 to 19 leases. Each gap that was logged lasted 2 to 180 ms, and many ended with an answer to a heartbeat that had taken 600 ms or more. None rested on a short promise, which was my guess.

| Of those 24 seeds | Seeds that lose any | The most lost |
|---|---|---|
| As it is | 19 | 19 |
| Standing after 20 ms | 12 | 8 |
| That, and growing after 5 | 12 | 23 |
| Detours pause for 300 ms | 19 | 19 |
| They and heartbeats pause for 150 | 21 | 29 |
| Calls pause for 300 at least | 17 | 24 |
| Renewals every 50 ms to all followers while congested | 14 | 28, and another story failed |

None was kept. Only a bound on a node's packets *before* any is late could spare that first queue, and it would delay the opening of every sale on a network that has room.
