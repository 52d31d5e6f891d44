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
  It now runs 1,024. Connections that read much share 20 ms between two rounds, so that heartbeats do not wait for 1,024 floods. That took the 73% to 97%.
- **That 200 ms is enough for a high call anywhere.** One or two payers in a hundred were shed from the owner's own window after 210 to 430 ms, since a place there came free only every third round. They may now wait 700 ms, and four may always pass.
