# Three times the capacity, and a site lost midway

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
