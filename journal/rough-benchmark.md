# A benchmark that is harder than the product

## The problem

Our on-sale gave a near-write p99 of 6 to 11 ms. Six workloads that were written from the customer's brief alone gave the same
build 100 to 210 ms. The on-sale had full metros, clean links, minted ids and objects that started at home, and two rounds of
tuning had fitted the design to exactly that.

## What was built

`on-sale --rough` is [described with the other workloads](../docs/reference/bench.md#the-rough-on-sale). Its shares were fixed before any
change to the product was measured with it, and have not been changed since.

| Choice | Options | Why |
|---|---|---|
| Where the simulator gets its traffic | Its own copy, as before; the benchmark's | The copy had drifted: pinned registers in place of sales, and its own idea of near. It could not have shown a birth or a move. Now one trait, `Simulated`, is all that differs |
| The floor's "best owner" | One of the sites that make the request near; any site | Any site. It is the stricter, and makes every slow read avoidable |
| A miss's cause | Ask the nodes; infer it from what clients saw | Inferred, so that the release can be measured unchanged. The price is that a cause is only likely |
| How many sales open | All at the start; a tenth each minute; 2% each minute | By arithmetic, and not by trial. An object cannot cross an ocean in less than a round trip, so each opening costs some misses that the floor calls avoidable. With a tenth each minute those alone would be 0.27% of near requests, for a shop whose sales last ten minutes. Fifty minutes is nearer the truth |

Four conditions are our own, and on no list: a first touch that strays in from another continent, users who enter at a neighbouring
site now and then, visitors who only ever read, and a queue that is set up by a write that changes nothing. The first two
show up below as `owner far` and `cold lookup`.

## The release, measured

Commit 059df00 with only the emulator's noise and the benchmark added. Simulator, 10,000 requests/s for 60 s, seeds 11, 12 and 13.

| | `rough-30` | `rough-240` | 60 sites, drawn from seed 102 |
|---|---|---|---|
| Near writes, p99 in ms | 139 · 138 · 139 | 153 · 152 · 152 | 141 · 143 · 142 |
| Avoidable misses of near writes, % | 11.7 · 11.8 · 11.1 | 7.9 · 7.4 · 6.9 | 9.6 · 6.3 · 6.0 |
| Of near refusals | 16.6 · 15.7 · 13.5 | 8.0 · 6.4 · 7.2 | 9.8 · 5.3 · 5.6 |
| Of near owner reads | 16.3 · 16.6 · 16.0 | 17.6 · 18.6 · 18.1 | 17.6 · 16.4 · 16.8 |

| Causes on `rough-30`, seed 11, % | Writes | Owner reads |
|---|---|---|
| The id was unborn | 2.33 | 13.54 |
| A slow link | 3.60 | 0.58 |
| A poor link | 2.62 | 1.47 |
| The owner was far | 1.88 | 0.21 |
| A cold lookup | 0.60 | 0.33 |
| Jitter and loss | 0.42 | 0.03 |
| A move | 0.18 | 0.08 |
| A link that was turning slow | 0.05 | 0.00 |

We had expected the first moments of a slow link to matter most, since a round of work had gone into them. They are the smallest.

## What the smooth one misdescribed

- "A third of slow links are aimed" was a chance for each link, with eight targets in all: 8 of 287 on 240 sites. The traffic
  stays, and the report now gives the count.
- Emulated messages left 50 to 100 µs early. That was [meant to pay for the wake-ups at both ends](per-core-cost.md#setting-the-alarm-exactly-kept),
  but a real link has those too. They now never leave early, so every figure on one machine is a few tenths of a millisecond
  worse than it would have been, and the release is compared with the same emulator in it.
- CPU left out the kernel's own threads, which finish syncs. The report gives the load for each core both ways.
