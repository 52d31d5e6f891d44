# Three times the capacity, and a site lost midway

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

`scripts/drills surge` puts five nodes on one core, and measures what they serve of the rough on-sale. A fresh cluster then gets 1,000 requests/s for 12 s, three times its capacity
from plain clients for 12 s, and 1,000 again. Its busiest site is killed in the middle. It passes if no answer was wrong, load alone caused no election, and every second from the
sixth after the surge is normal: all answered, with a p99 within twice the worst before.

Every run is here. Other work kept the machine at a load of 60 to 130. No answer was wrong in any, and load alone caused no election.

| Run | What differed | Capacity | Elections after the kill | Seconds until normal |
|---|---|---|---|---|
| 1 | No link-time optimisation. Capacity was the best second of smooth traffic. The generator left 43,375 unsent | 9,245 | 6 | **6** |
| 2 | Six threads in the generator, so none unsent | 9,245 | 5 | **Not in 12** |
| 3 | Capacity was the best second of rough traffic. Data in memory | 10,008 | 8 | **Not in 12** |
| 4 | The same, under a profiler | 10,000 | 4 | **Not in 12** |
| 5 | **As it is now:** a release build, data on disk, and capacity is the median second | 13,117 | 6 | **10** |
| 6 | The same | 8,077 | 6 | **7** |
| 7 | The same | 8,877 | 7 | **11** |
| 8 | As 5, but a gateway serves one late call in 32, not in 8 | 13,117 | 4 | **9** |
| 9 | `--holding-back`: clients hold back as the Rust client does, and do not retry | 11,082 | 6 | 2 |
| 10 | The same | 8,368 | 7 | 1 |
| 11 | The same. It then served about 8,500, so the surge was nearer twice its capacity | 6,384 | 6 | 2 |

The dead site led about four shards. Elections beyond those were not traced. Under the surge the script's own reads of `/metrics` were slow, so the kill came up to 2 s after the middle.

**So the check holds for clients that hold back, and fails for plain ones** ([K22](bugs/k22-slow-recovery-from-plain-clients.md)).

`roost bench limp` at 3,000 requests/s, on five nodes and two cores, still found exactly one node to limp under `pauses` and under `starvation`.

## A collapse that the drill passed

With HTTP/2 by nghttp2 the drill passed at once, on a capacity of 1,865. The nodes could serve 13,000. The probe that measures the capacity had itself made them collapse, so the surge was no surge. The drill now stops if that happens.

Offered 50,000 a second by clients that hold back, the five nodes answered 9,039, 4,963, 2,476, 1,269 and 1,000 in five seconds. I looked for something quadratic, and the profile was flat. One node's counters showed it:
two batches a second, 290 turns, and 11,000 calls shed by the core. Three things met there, on a node with no client threads, whose trays would have bounded a round.

- Turns had 20 ms of a round at most, and a round took 500.
- The run queue's sample missed the driver's own part of the round. So few calls were refused at the door, and the rest were routed, held and then shed.
- What the core shed was told to return in 1 s, and did.

Plain clients for 5 s, one run each, on a busy machine. The commit "Try remedies for a flooded one-thread node" has the letters. D gives turns half as long as the rest of a long round. A gives shed calls their own time to return.
C has the sample wait three rounds, as a call does. E shares 32 KiB a round among the flooded connections.

| Offered | | Thousands answered in each second of the surge | p99 in each second after, ms |
|---|---|---|---|
| 36,000 | None | 14 · 14 · 10 · 7 · 5 | 19,268 · 18,350 · 17,170 · 16,646 · 15,270 |
| | D | 20 · 18 · 15 · 11 · 9 | 13,042 · 12,124 · 10,945 · 10,158 · 9,044 |
| | DE | 17 · 16 · 14 · 13 · 11 | 24,642 · 23,331 · 3,834 · 3,457 · 1,794 |
| | AD | 15 · 15 · 9 · 14 · 12 | 18,481 · 18,874 · 299 · 180 · 117 |
| | ADE | 15 · 15 · 15 · 15 · 14 | 13,697 · 326 · 130 · 165 · 70 |
| 45,000 | AD | 16 · 14 · 14 · 11 · 8 | Refused · refused · 729 · 68 · 60 |
| | CD | 14 · 8 · 5 · 6 · 6 | Refused · 67 · 29 · 33 · 25 |
| | **ACD** | 14 · 15 · 10 · 11 · 10 | Refused · 25 · 24 · 39 · 38 |
| | ACDE | 20 · 14 · 12 · 12 · 14 | Refused · 27 · 28 · 50 · 36 |

E may gain a fifth, which one run cannot tell from noise, and was left out. A now acts only while the thread is late, so that callers of one slow object are not sent away for a minute.

As kept, clients that hold back got 16,000 to 17,300 answers in each second at 50,000 offered. The drill, run once at three times that, was **normal 1 s after the surge**, with no election by load alone.
Its limit is now 1 s, not 5. It answered 6,900 to 15,900 a second, 63% of the capacity at the median, with a site lost midway. The rest of the core goes to refusals, so 90% is missed for plain clients that fill the gateways.

## Why 90% is out of reach

If a refusal costs `r` of an answer, a core that is offered three times its capacity answers `(1 - 3r) / (1 - r)` of it. So 90% needs `r` under 0.05, which is about 2 µs. Cheaper answers make it worse.

One later run, on a busy machine, measured a capacity of 21,451. It answered 4,900 to 13,500 a second of the surge, **36% at the median**, and was normal 1 s after. **Load alone caused one election, so it failed.** That was not traced.
A profile of such a flood:

| | Share of the nodes' drivers |
|---|---|
| nghttp2, reading and writing frames, and the kernel's sends | About 30% |
| Our heads, streams and responses | About 28% |
| Reading the path, arguments and headers, which comes before the refusal | About 7% |
| The core | About 25% |

A request takes about 11 µs in HTTP, so `r` is about 0.25. nghttp2 and the kernel alone would make it 0.11, which allows 75%. None of these was built:

| Option | Against it |
|---|---|
| Refuse before reading the path and the arguments | It saves a tenth of a refusal, for about ten points. It is the next thing to try |
| Leave the excess unread | Answers would come seconds late, and the backlog would outlast the surge |
| Reset streams, or close connections | Neither carries `Retry-After`, and clients may send again at once |

## The election, traced

With 24 connections a node and 90,000 calls a second, four shards of four nodes elected new leaders within 0.4 s. No leader had stepped down, so their renewals had come late. A log of long rounds showed why:
**one round took 730 to 850 ms,** of which 144 to 169 were the node's own work and the rest its wait for the shared core. The longest promise is 900 ms, and a renewal and its answer take a round each.

- A node with one thread runs 256 of its clients' tasks between two rounds. That bound dates from a task for each request. One task now serves a whole connection, and reads 200 calls in a turn.
- A promise was lengthened by the *work* of the longest round, a fifth of its time here. It now counts the waits too, up to six times the work, so that a pause still lengthens nothing. That was not timed by itself.

My first guess was a handover, which the drill's counter also includes. It was wrong for this run.

## Cheaper refusals, and shorter rounds

A flooded connection now keeps a head's fields as bytes, and looks at six of them. A small call is then refused with an answer that was built for the last call like it. Over HTTP/1.1 the same check comes before the token.
The Rust client now sends `Content-Length` over HTTP/2, as browsers do, since a call of unknown size is not refused unread.

Five nodes on one core, five such beds side by side on a 32-core machine. They served 14,000 to 19,000 a second to clients that hold back, so the 75,000 offered here are 4.5 times that, and not three.
The host withheld 5 to 12 s in each sitting. The commit "Try early refusals, bounded rounds and beats that slip, by variables" has most of the code.

| Tasks between rounds | Thousands answered a second | Longest round, ms | Normal 1 s after |
|---|---|---|---|
| 256, as before | 3.3 · 4.0, and a run that did not end in time | 730 · 776 | No |
| 32 | 5.4 · 6.2 · 5.9 | 334 · 212 · 208 | No |
| 256, with early refusals as in all rows below | 7.5 · 6.8 · 6.2 | 495 · 508 · 852 | Once. All was answered each time |
| 32 | 7.5 · 8.2 · 6.7 | 191 · 191 · 230 | Twice |
| 16 | 9.3 · 10.1 · 8.7 | 144 · 163 · 144 | No |
| 8 | 7.0 · 7.2, and a run that did not end in time | 99 · 96 | No |
| 32, serving one late call in 64 and not in 8 | 6.4 · 7.0 · 6.6 | 244 · 177 · 197 | Yes |
| 32, with 1,024 streams a connection and not 16,384 | 7.8 · 8.9 · 7.4 | 236 · 204 · 252 | Yes |
| 32, with 256 streams | 8.0 · 8.0 · 8.8 | 136 · 150 · 197 | No |

Withholding streams gains little, since every call still comes in the end and must be refused. Short rounds spare the core its dear refusals, but ration the cheap ones too, so the backlog outlasts the surge.
A late connection therefore reads four portions in a turn.

Fewer tasks between rounds were not kept. With 300 light connections a node, one noisy pair of runs answered 2,200 a second at 16 and 6,600 at 256. Both runs at 16 had one or two handovers, which were not traced.
**Connections with a backlog now pass a turnstile instead, two for each round.** On a busy machine at 55,000 offered, one run each:

| | Thousands answered a second | Thousands shed by the core | All answered 1 s after |
|---|---|---|---|
| Four a round | 12.9 | 41 | Yes |
| That, with one portion a turn | 13.7 | 14 | No |
| **Two a round** | 15.3 | 8 | Yes |

A refusal still takes about 8 µs on this bed, and nghttp2 and the kernel are three quarters of that. So 90% stays out of reach. A filter in front of nghttp2 could skip a head for a tenth of that, but only one that leaves
HPACK's table alone. Our own client's do, and it holds back anyway. A client that indexes each fresh key would gain nothing, so it was not built.

## A flooded gateway with threads

On 240 machines a gateway that was offered 65,000 calls a second made 40 rounds a second, and so slowed every shard that it led or followed. A round took all that its client threads had left, up to 1,024 from each.
It now takes 256 in all. The excess waits for the client threads, and they refuse it.

One node on four cores was flooded over six WebSockets, while another node's clients wrote to its objects. The other nodes and the load shared four cores of a busy machine. Two runs each, in turn:

| Requests a round | Thousands answered in 4 s | Bystanders' p50 / p99, ms | Thousands shed by its core |
|---|---|---|---|
| **220,000 owner reads a second**: all | 809 · 846 | 47 / 142 · 39 / 98 | 0 |
| 256 | 831 · 897 | 19 / 51 · 10 / 30 | 0 |
| 64 | 486 · 529 | 65 / 149 · 10 / 28 | 0 |
| **150,000 keyed writes a second**: all | 559 · 466 | 123 / 326 · 180 / 490, and 1 to 4% refused | 45 · 66 |
| 256 | 429 · 500 | 124 / 246 · 91 / 177, and none refused | 10 · 5 |

Writes may pay up to a tenth for the smaller batches, which two runs cannot tell from noise. It has not been run on separate machines.

## The drill itself

With all of the above it had no election in three runs, and **failed each: it was normal after 5, 10 and 5 s.** My trials had been shorter, and had lost no site. One late call in eight was still served, and the core no longer shed those,
so a backlog went at about half the pace. A connection's late backlog now has one call in a hundred served. Three runs of that, on a machine with a load of about 70:

| Capacity | Answered in the median second | Elections by load | Seconds until normal | Killed at, s | Passed |
|---|---|---|---|---|---|
| 14,262 | 83% | 0 | 1 | 26.2 | Yes |
| 17,628 | 87% | 0 | 1 | 18.9 | Yes |
| 20,061 | 54% | 0 | 2 | 18.8 | **No** |

The capacity was measured on a core that other work shared, so the shares are rough. The first run's kill came after the surge, since the script's reads of `/metrics` were slow.
The build before all this answered 37% in one run there, and was normal after 2 s. None of it was repeated on a quiet machine.
