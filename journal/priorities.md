# Buyers who hold seats come first

## The problem

Five one-thread nodes shared a core, and a crowd that never holds back joined one queue and held seats of one hall for 12 s. A hundred buyers a second, who held seats already, started checkouts and obeyed `Retry-After`.
Single runs on a busy machine, at the start of this round:

| Crowd | Useful answers/s | Payers in within 1 s | Their median wait | Charged in the surge | Elections |
|---|---|---|---|---|---|
| 6,000 a second from 20,000 browsers | 5,100 | 100% | 23 ms | 98% | 0 |
| 30,000 from browsers | 1,160 | 10% | 42 s | 17% | 0 |
| 15,000 over 20 sockets | 8,350 | 99% | 40 ms | 95% | 0 |
| 130,000 over sockets | 119 | 42% | 2 s | 0% | 33 |

The door refused by delay whatever the method, and sent whoever it refused away for up to 60 s. It also served one late call in eight, which at ten times the capacity is more than the capacity.
Those went on to the core, to be routed, held and shed there, and the rounds that this took cost the leases.

## The roofline

If a refusal costs `r` of an answer, a core that is offered `k` times its capacity answers `(1 - kr) / (1 - r)` of it. So 80% at four times needs `r` under 0.06, and 50% at ten times under 0.053.

A profile of browsers at 22,000 a second gave about 21 µs for each HTTP/1.1 request and its reply, of the 190 that a write costs five nodes: `r` is 0.11. The kernel's send and receive are 9 µs of that, hyper about 7, our handling of the head 4, and the decision 0.3.
**So over HTTP/1.1 the roofline at four times is 63%, and at nine times nothing.** With the kernel's part alone it would be 85%. On a flooded WebSocket many refusals share a packet, and cost far less.

## Decisions

**A priority is declared by the app, and never sent.** A header would need a right to it, and so a second system of rights. A method has one already. A caller who fails that check ranks as anyone does, and a user who passes it has 16 ranked calls a second.

**"Under way" is what the gateway has seen:** it has served a write of this user's within ten minutes. That is one word in a table of 2 MiB, where a collision only makes a caller look new.
A server's token stands for many users, so its calls are never under way, and never greedy. A route's later calls are, once it has written.

**How the door chooses:**

| Option | |
|---|---|
| A limit on calls in flight, with room reserved for each rank | Far objects and failovers hold many calls and no processor, and snapshot reads hold none. Not built |
| A threshold that moves up and down the ranks to meet an estimated capacity, as in WeChat's DAGOR | It needs that estimate, and takes many steps to follow a surge of ten times. Not built |
| Serve a fixed share of late calls | Any share is more than the capacity at some load. This was the collapse |
| **Each rank has a wait beyond which it is refused** | Chosen. It needs no estimate, and the same rule serves the [window's queue](one-flow-control.md) |

The wait is that of the pass over the run queue that is under way, and not of the last one. So each pass serves calls for 20 ms and refuses the rest. By the last pass's wait, a thread would refuse a whole pass and then admit a whole one, `k` times too long.

**Seeing overload and cutting the queue have different thresholds.** A queue stands, as before, once it has been over 100 ms for 500 ms, so no burst or pause is refused that was not before. Only then is it cut to 20 ms. It stands down after 250 ms with no refusal.

**The door holds back for plain clients.** A gateway whose own thread keeps up used to hand its whole excess to the core. Once 32 calls of one object, method and rank have been shed there within a second, the door lets in a tenth more than are served.
In the runs below that is most of the refusals. It does nothing for a flood that is spread over thousands of objects.

**`Retry-After` is short for people, and still long for a flood.** [Earlier runs](one-rule-for-load.md#a-surge-of-plain-clients) showed that a client which retries everything after 1 s keeps a surge going for 20 s more, and `scripts/drills surge` demands otherwise.
So a connection with over 16 refusals in a second keeps the old schedule, of up to 60 s, for its calls of no priority. That outlasts the surge, and we know no way to have both.

**The Rust client holds back for each method.** With one limit for a gateway, a server's own client would have refused its checkouts with its browsing.

**A neighbour is named by its URL,** and a client goes there only if that is among its own gateways, so no answer can send a token elsewhere. A node whose door is full says so in the report that already balances shards, so the wire is unchanged.
A neighbour counts as calm by its driver and its door. Its client threads may be nearly full.

## Wrong guesses

- **That priority at the door was enough.** With browsers, 73% of payers got in within 1 s. Those at the hot objects' owners waited 1.1 and 1.4 s at the median, and the rest under 0.2. The busiest one's driver ran 256 client tasks between rounds, and made 16 rounds a second, so it could refuse 4,000 calls a second of the 4,400 that came. A call's rank is not known until it is read.
  `2b3bf11b` ran 1,024, and had connections that read much share 20 ms between two rounds, so that heartbeats would not wait for 1,024 floods. That took the 73% to 97% in one run.
  **It was taken back** (`19027385`). `scripts/drills surge` failed in all five runs of builds with it, in four because calls were still refused over a second after the surge. It passed in both runs of a build without it.
  Most likely the 20 ms ration the cheap refusals too, as [short rounds](surge-drill.md#cheaper-refusals-and-shorter-rounds) once did. The two halves were not tried apart. Builds with none of this work passed four runs of five, and all of these were on a busy machine.
- **That 200 ms is enough for a high call anywhere.** One or two payers in a hundred were shed from the owner's own window after 210 to 430 ms, since a place there came free only every third round. They may now wait 700 ms, and four may always pass.

## Figures

Five one-thread nodes on one core of an AMD EPYC machine, with several such beds side by side. "Before" is `0cd20eae` and "now" is `73d0e2db`, three runs each, in turn. **That still had the longer rounds.** A core's speed swung by up to half between runs.
The capacity is about 8,000 a second over sockets, and 5,000 from browsers. Calls were not retried, and payers did retry.

The script from above, with 900 payers:

| Crowd | | Useful answers/s | % of payers in within 1 s | % charged in the surge | Elections |
|---|---|---|---|---|---|
| Sockets, 13,000 | Before | 7,800 · 4,100 · 8,500 | 100 · 98.6 · 100 | 100 · 99 · 100 | 0 |
| | Now | 7,200 · 8,000 · 9,100 | 100 | 100 | 0 |
| Sockets, 44,000: five times | Before | 7,900 · 5,400 · 3,300 | 97 · 95 · 94 | 98 · 96 · 91 | 0 |
| | Now | 7,400 · 9,300 · 8,000 | 100 | 97.6 · 100 · 100 | 0 |
| Sockets, 110,000: fourteen times | Before | 1,800 · 2,400 · 2,800 | 68 · 76 · 84 | 68 · 68 · 77 | 12 · 0 · 0 |
| | Now | 3,600 · 5,800 · 5,600 | 100 | 99.8 · 99.9 · 99.9 | 0 |
| Browsers, 7,000 | Before | 5,300 · 4,800 · 4,400 | 99.9 · 99 · 99.8 | 100 · 99 · 100 | 0 |
| | Now | 5,100 · 5,500 · 4,300 | 100 | 100 | 0 |
| Browsers, 26,000: five times | Before | 2,500 · 970 · 2,600 | 22 · 6 · 19 | 25 · 12 · 24 | 0 |
| | Now | **1,000 · 1,000 · 1,400** | **80 · 83 · 83** | **63 · 78 · 92** | 0 |
| | Now, with 256 tasks a round | 1,600 · 1,400 · 1,800 | 65 · 46 · 61 | 100 · 92 · 97 | 0 |

`CORES=1 scripts/bench crowd --surge-rate N --seconds 27` on `one-metro.json`. It found no wrong answer. Seats were given away, so no card was charged.

| Crowd | | Useful answers/s | % of payers in within 1 s | Their p99, s | % who saw their sale in the surge | Seconds until normal |
|---|---|---|---|---|---|---|
| WebSocket, 44,000 | Before | 7,600 · 7,200 · 9,200 | 98 · 96 · 95 | 1.9 · 13 · 60 | 83 · 89 · 79 | 1 |
| | Now | 8,300 · 8,400 · 7,000 | 100 · 99.9 · 99.8 | 0.32 · 0.49 · 0.36 | 96 · 97 · 96 | 1 |
| WebSocket, 110,000 | Before | 3,400 · 3,500 · 2,000 | 69 · 82 · 75 | 83 · 77 · 83 | 7 · 51 · 52 | 2 |
| | Now | 5,300 · 3,200 · 2,100 | 99.3 · 99.9 · 99.8 | 0.87 · 0.55 · 0.83 | 92 · 88 · 96 | 1 |
| HTTP/2, 40,000 | Before | 3,500 · 2,100 · 3,000 | 71 · 81 · 85 | 81 · 79 · 79 | 36 · 60 · 61 | 1 |
| | Now | 3,900 · 4,300 · 3,700 | 99.8 · 99.8 · **88** | 0.50 · 0.60 · 3.0 | 86 · 87 · 76 | 1 |

That report's count of elections includes handovers, and was 0 to 8 before and 2 to 8 now. They were not told apart.

**Each step by itself** has only single runs on a busy machine. The door alone took sockets at 130,000 from 119 useful answers a second, 42% of payers and 33 elections to 6,200, 98% and none. Ranks in the window took payers' refusals from 1 or 2% to 0.3%. Naming a neighbour was not timed, since in these runs none is calm.

## What stands in the way

- **Over HTTP/1.1 the targets are missed, and useful work is no better than before, or worse.** Refusing five times the capacity takes most of the core, as the roofline says. The old door left more undone, and so had time to serve more. Only a cheaper refusal helps: one that is made from the raw bytes, ahead of hyper, would cost about half.
- Over HTTP/2 useful work is about half of the capacity at five times, for the same reason.
- Payers at a one-thread owner still wait behind its crowd, since a call's rank is unknown until it is read. Remembering which connections are under way, and polling those first, was not tried.
- None of this was run on nodes with client threads under a flood, nor with a token for each user, so "under way" and the 16 calls a second have only unit tests and stories.
