# Each region keeps hints of where objects are

## The problem

A site's first request for a far object went by its registrar, which for a plain id is anywhere. On 240 sites most far requests are
a site's first, so even their p90 was 76 to 85 ms beyond their path.

## Options

| | | |
|---|---|---|
| Every node keeps every hint | No hop at all. But 69 MB at each node for 8 million objects, and each arrival goes to 240 sites and not to 29 regions | On paper only |
| Ask the region's holder, and then send | The whole round trip to the holder, and two more packets | On paper only |
| Send the request by way of the holder | Half that trip or less, and one more packet. The holder may die with it, so the gateway must count it as open | Built, `3b3bfcb` |
| Fill the holders from the registrars' entries | They hear of a move an ocean late, and have every minted id too | On paper only |
| Fill them from the owners' [lists](neighbours.md) | The rows, the pages and the fetches were there already | Built |

One table now holds near and far hints, where each neighbour had a set of its own. The questions to a lost registrar's followers are gone,
with their two messages: the nearest live holder takes the request itself.

News from two shards can overtake each other by a second, so a hint keeps its move number, modulo 255. Otherwise late news of a birth overseas could
send a near write there.

## Figures

The simulator, 4,000 requests/s for 20 s, seed 1. Each cell is before (`55fb129`) → after, in ms.

| | Far, beyond path: p90 | p99 | Near writes, p99 | First writes to plain ids, p50 | Packets a write |
|---|---|---|---|---|---|
| `world-30` | 65.9 → 2.3 | 105.9 → **11.6** | 5.47 → 5.46 | 129.7 → 130.8 | 19.5 → 19.6 |
| `world-240` | 75.9 → 7.6 | 111.3 → **23.3** | 7.42 → 7.43 | 113.8 → 117.1 | 56.6 → 56.9 |
| `rough-30` | 6.2 → 2.2 | 109.4 → **73.5** | 10.5 → 10.9 | 111.7 → 110.6 | 22.3 → 22.5 |
| `rough-240` | 85.3 → 6.0 | 144.3 → **98.5** | 32.8 → 32.8 | 121.4 → 124.3 | 59.1 → 60.5 |

The p99 on other seeds was 10.4 on `world-30`, 23.3 on `world-240`, 72.8 and 67.0 on `rough-30`, and 109.1 and 133.1 on `rough-240`. The modelled CPU rose by
0.4 to 2.2%. Thirty real processes on a busy machine, at 1,000 requests/s with no slow links, gave 12.5 ms where `e6eafbd` gave 112, over 340 far requests.

## The rough on-sale misses 30 ms

These are the shares of far requests that were over 30 ms beyond their path, on three seeds.

| | In all | Visitors whose id was reserved overseas | All others |
|---|---|---|---|
| `rough-30` | 1.34 · 1.17 · 1.11% | 0.70 · 0.97 · 0.92% | 0.64 · 0.19 · 0.19% |
| `rough-240` | 1.98 · 1.61 · 2.28% | 0.97 · 1.01 · 1.54% | 1.00 · 0.60 · 0.74% |

One visit in twenty begins overseas, and [reserves](reservations.md) its id there. The next request must go there, and draws the id home. Its answer
names the new owner, so the benchmark takes its path to be nothing. Three in four of these went straight to where the id was, and nearly all the rest came
within 1.2 s of the first request, before the news. No hint can save that crossing.

Of the others, 3 to 18 in a run were for an object just as young. The rest were not traced. Some came from sites that knew the owner, so slow links are likely.

## Each part's worth

The rough on-sale on a drawn topology of 60 sites, seed 3, with one part switched off.

| Without | Far, beyond path: p90 | Near writes that miss avoidably | Near owner reads | Packets a write |
|---|---|---|---|---|
| Nothing | 2.4 ms | 0.21% | 0.09% | 26.7 |
| The region's hints | 36.9 | 0.22% | 0.09% | 26.2 |
| The neighbours' whole lists | 2.4 | 0.63% | 0.39% | 26.5 |
| Replicas | 2.7 | 1.32% | 0.84% | 27.1 |
| The cache, for a first copy | 5.5 | 0.27% | 0.11% | 27.1 |
| Waiting for a packet to ride on | 2.5 | 0.21% | 0.09% | 28.6 |

We had hoped that holders would make the neighbours' lists needless. They do not: a near write has no time for the way by a holder.
On `rough-240`, news that does not wait took the p99 from 133 ms to 126, and a write from 59.6 packets to 65.7. So it waits.

## Unborn ids are still read at their registrars

A holder could answer them only with a proof, from every registrar, that it has missed no entry. That would make these hints an authority, and the on-sale
does not need it. In the runs above overseas snapshot reads had a p90 of 3.4 ms (`world-30`), 17.4 (`world-240`), 14.3 (`rough-30`) and 17.3 (`rough-240`). In eight runs,
114 to 244 of about 3,000 took over 20 ms (19 on `world-30`), and at most 3 of those found an unborn id. The visitors of the rough on-sale read at the owner, though.
Traffic that snapshot-reads many unborn ids would pay the way to the registrar for each.

## Cost at scale

A table of a million hints took 8.6 MB, 0.2 µs for an insertion and 0.1 for a search. With seven million that was 60 MB, 2.2 µs and 0.5. The rest is arithmetic, for
`world-240`, which has 29 regions and about 136 holders, and for the worst case, in which every object is listed.

| | 8 million objects | 80 million |
|---|---|---|
| Memory in a region | 69 MB | 690 MB |
| At each of eight holders | 9 MB | The limit of 64 MiB, with 73% of the objects |
| In a region of one node, of which there are six | The limit, with 92% | The limit, with 9% |
| A holder that has lost all, at 80 pages a second | Whole in 4 minutes | 42 minutes |
| Pages that a node serves in a second, of 400 rows | 19 | 45, which the pace bounds |
| News that each region takes in, at 480,000 rough requests/s and at ten times that | 18,000 a second, 0.25 MB/s | 180,000, which is 40% of a core in a region of one node |

A holder has each shard scan its whole list for an eighth of it, since holders are not chosen by ranges of the hash. Ranges would cut the pages eightfold.
