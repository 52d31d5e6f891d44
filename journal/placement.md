# Placement: the whole cost, a quick rush, and no bouncing

## The problem

A rush on a new sale should draw it within a round trip, and a cart should follow one user. Yet a sale
with buyers everywhere must stay put, and demand that swings must cost little more than never moving.
The first two want a twitchy policy and the last two a dull one.

The first release's policy counted only the client's distance, and always waited half a second and an
invitation. In the simulator it kept an object at the edge of its metro, made a rush wait 855 ms, moved
an object four times under demand that went round five continents, and sent a site that had been quiet
during a move across the ocean and back. It also took an import's site for a birth hint, so an imported
object ignored the importing gateway's site for an hour. Each of these is a story in `stories/demand.rs`.

## The policy

One cost, two rules. A request costs its round trip and its commit, and up to 40 ms more for its risk
of missing 10 ms. *Follow* counts a run of requests from one place against the object's history.
*Settle* takes the cheapest site for the whole history, when the saving is beyond chance. The history
moves with the object, and says which sites to tell.

We wanted one rule and did not get it. A single fading tally (commit 63b1f15) made four moves for one shift,
and cost 31% over the best fixed owner in short swings. The policy has 22 named constants where it had 25,
and half as much code again.

## In the model

`cargo run --release -p roost-objects --example placement -- 101` replays traces over the thirty-site
world. A move sends requests through both owners for a round trip, and a *large* object first takes two
to prepare. *Hindsight* is the cheapest schedule by dynamic programming. Cells are mean latency, with
moves in brackets.

| Trace | Never | Majority, 1 s | Majority, 5 s | Roost | Large | Best fixed | Hindsight |
|---|---|---|---|---|---|---|---|
| Shift, 200/s | 56.4 ms (0) | 12.8 ms (1) | 14.2 ms (1) | 13.0 ms (1) | 13.1 ms (1) | 32.3 ms (0) | 12.1 ms (63) |
| Shift, 2/s | 55.7 ms (0) | 13.0 ms (3) | 13.0 ms (1) | 16.5 ms (2) | 16.5 ms (2) | 32.0 ms (0) | 10.6 ms (25) |
| Even, 500/s | 95.3 ms (0) | 136.0 ms (6625) | 119.8 ms (2833) | 93.1 ms (1) | 93.1 ms (1) | 93.1 ms (0) | 93.1 ms (9) |
| Even, 2/s | 96.4 ms (0) | 105.6 ms (426) | 104.7 ms (176) | 94.6 ms (1) | 94.6 ms (1) | 94.4 ms (0) | 71.8 ms (545) |
| One traveller | 93.8 ms (0) | 5.0 ms (4) | 8.1 ms (4) | 11.1 ms (4) | 11.1 ms (4) | 92.0 ms (0) | 4.8 ms (7) |
| Drift round the world | 95.1 ms (0) | 18.1 ms (98) | 13.1 ms (4) | 14.7 ms (9) | 14.8 ms (9) | 92.9 ms (0) | 11.5 ms (219) |
| Rush, 100/s | 81.5 ms (0) | 29.1 ms (1) | 29.1 ms (1) | 29.3 ms (2) | 31.7 ms (2) | 26.7 ms (0) | 27.5 ms (19) |
| Round of five continents | 95.1 ms (0) | 79.6 ms (25) | 111.7 ms (27) | 113.9 ms (2) | 115.5 ms (2) | 93.1 ms (0) | 14.9 ms (43) |
| Swings of 5 s and 2 s | 23.6 ms (0) | 14.7 ms (19) | 23.6 ms (0) | 25.0 ms (3) | 25.3 ms (3) | 22.4 ms (0) | 4.3 ms (27) |
| Stays of random length | 47.0 ms (0) | 9.3 ms (37) | 20.1 ms (21) | 21.0 ms (17) | 21.4 ms (17) | 29.6 ms (0) | 3.6 ms (56) |
| Swings of 0.25 s | 39.9 ms (0) | 44.5 ms (15) | 49.5 ms (13) | 38.0 ms (1) | 38.0 ms (1) | 35.9 ms (0) | 28.0 ms (19) |
| Swings of 0.5 s | 39.8 ms (0) | 44.4 ms (13) | 45.2 ms (16) | 37.9 ms (1) | 37.9 ms (1) | 36.0 ms (0) | 15.3 ms (19) |
| Swings of 1 s | 39.8 ms (0) | 45.2 ms (19) | 44.0 ms (17) | 37.8 ms (1) | 37.8 ms (1) | 35.9 ms (0) | 8.9 ms (19) |
| Swings of 2 s | 39.5 ms (0) | 23.9 ms (19) | 25.3 ms (17) | 35.4 ms (2) | 35.7 ms (2) | 36.2 ms (0) | 5.7 ms (21) |
| Swings of 4 s | 39.8 ms (0) | 13.1 ms (19) | 49.4 ms (19) | 24.5 ms (19) | 26.8 ms (19) | 36.0 ms (0) | 4.1 ms (25) |
| Swings of 8 s | 39.8 ms (0) | 7.8 ms (19) | 25.9 ms (19) | 13.3 ms (19) | 14.5 ms (19) | 36.0 ms (0) | 3.3 ms (33) |
| Swings of 30 s | 39.6 ms (0) | 4.0 ms (19) | 8.8 ms (19) | 5.4 ms (19) | 5.7 ms (19) | 36.2 ms (0) | 2.7 ms (39) |

Following the recent majority wins where demand is clean. But it moves thousands of times under even
demand, and each window has a period that defeats it.

| Switched off | With it | Without |
|---|---|---|
| A rush needs no wait | 24 ms to decide at 100/s, in the median | 1,214 ms |
| Waiting out visits that would not pay | Swings cost 1.07 of the best fixed owner at worst | 1.90 |
| A longer lead after strays | A tie between two continents: two moves at most | Six or more in 36 traces of 40 |
| A rest after two moves | No round of 200 has three moves | 12 have |
| A wait of 1.2 s, not 0.5 | The same, and a shift takes 1.2 s | 25 have, swings cost 1.13, and a shift takes 0.5 s |

## On real processes

`roost bench demand --rate 50 --seconds 60 --stays 0.25,1,1.5,3` on `world-30.json`, seeds 32 and 33, on one
busy machine. Other changes since the release also cut latency, and so the ratios.

| | Release | Now |
|---|---|---|
| A rush, until its first near answer | 1.09 · 1.19 s | 0.25 · 0.34 s |
| A shift | 1.05 · 1.06 s | 1.46 · 1.38 s |
| A traveller's far requests | 6 · 6 | 3 · 4 |
| Moves in a round of the continents | 2 · 2, and 4 with seed 31 | 1 · 2 |
| Even swings over the best fixed owner, at worst | 1.07 · 1.11 | 1.03 · 1.06 |
| Stays of 5 s and 2 s | 1.22 · 1.24 | 1.16 · 1.14 |
| The most beyond the path within a second of a move | 151 · 168 ms | 24 · 16 ms |

## In the rough on-sale

Near requests that missed 10 ms by `owner far` or `move`, in the simulator at 10,000/s for 60 s. *Before* is the commit
before 679939f, with seed 21. *Now* has seed 23, and also later changes to paths and lookups.

| % of writes, refusals, owner reads | Before | Now |
|---|---|---|
| `rough-30.json` | 0.87, 2.09, 0.13 | 0.19, 0.82, 0.05 |
| 60 drawn sites | 0.47, 0.77, 0.14 | 0.20, 0.76, 0.05 |
| `rough-240.json` | 0.66, 1.30, 0.17 | 0.29, 0.60, 0.07 |

Each share of refusals is about ten requests. Much of what is left is the first round trip of a rush, and an
overseas buyer's second request to a cold sale, which counts as near since nobody else has come for 10 s.

## What went wrong on the way

- **Two requests are one buyer.** At first two from one site moved a new object, which suits a cart whose
  first write was a stray. The model's requests are independent, so it saw no harm. But a hold and its
  purchase took cold sales overseas, and the smooth on-sale's p99.9 went from under 9 ms to 70 and 110.
  It now takes three, and one for each site that uses the object, and the p99.9 is as it was.
- **A move in one step can strand an object** in the channel to a shard that has no quorum. So a gateway
  says whether its site can commit, and without that the target is invited. Asking this of a member of the
  target's shard was too strict: in a metro of eight, one rush in twelve took 355 ms, not 175.
- A read that was sent twice during a failover counted twice, and moved its object.
- Settling in the middle of a visit lost the lesson of that visit, and swings cost 1.18.
- A rush's first requests counted against it once a stray had ended its challenge.

## Fleeing slow links did not pay

When a site's links to both its neighbours are slow, an owner next door is quicker. Commit 27e59a0 moves a busy
object when two followers are late. Near writes that missed avoidably on `rough-30.json` at 4,000/s, seeds 11 to 13:

| | All causes, % | By a slow link | By a far owner |
|---|---|---|---|
| Staying | 3.86 · 2.81 · 1.32 | 3.21 · 2.30 · 1.38 | 0.14 · 0.11 · 0.13 |
| Fleeing | 3.88 · 2.78 · 1.25 | 3.19 · 2.22 · 1.39 | 0.14 · 0.11 · 0.13 |
| Fleeing, and staying away for 7 s | 3.83 · 2.65 · 1.25 | 2.68 · 1.63 · 1.37 | 0.60 · 0.60 · 0.12 |

From its refuge the object cannot see the slow links, so it came back within 100 ms. Kept away, it missed as often by
distance. At a real peak a busy sale is also far too large to copy for a fault of seconds. [Handing over the shard's lead](refuges.md)
copies nothing, and does pay.

## Load

Centring [filled the centre's node](threads.md#why-triple-got-worse). In the simulated `site-peak-thrice`, one node of five owned 45% of the requests that went to sales' owners.
The simulator's measured costs could not show the harm: they charge a request to its gateway and next to nothing to its owner, and gave the same p99 with and without the fix.
So `stories/full_nodes.rs` makes writes dear, with forty registers that five sites use evenly.

| p99 of writes | Without load in the cost | With it |
|---|---|---|
| They start spread out, and the centre could take half of them | 99 ms | Under 25 ms |
| They start on one node, which can take two thirds | 465 ms | Under 25 ms |

The measure is how long an input waits for the thread: its busy share times the length of a round. At first any difference in it could move an object, and
the forty went on moving, 23 times in 20 s. Now it takes twice a neighbour's wait to expel one, and the same run had 5 moves, and then one in the next 40 s.
It has not been timed on real processes at 25,000 requests/s a node.

## What it misses

- **Lopsided swings** cost 1.10 to 1.15 of the best fixed owner when one side stays for a tenth or two fifths as long. When the
  other side has 60% in stays of a third of a second, twenty swings are over before the object is sure, and cost 1.6. The release had 2.2, 1.2 and 1.5.
- At 10 requests/s one trace of even swings can cost 1.19, where the release's worst was 1.11.
- A new object's first requests may agree by chance. Under even demand, 9 in 100 then move twice, where none did.
- At 20 requests/s a tenth of rushes take over 350 ms to be recognised.
- Stays of 2 to 3 s are sat out, where the release followed them and saved a fifth. A round with 2 s on each continent makes up to four moves.
- An object that has been idle, or has a new leader, remembers no demand, and is as easily drawn as a new one.

## Copying more gently did not help

A 64 MiB move takes bystanders' p99 past 10 ms, and we blamed the pace. Halving it to 12 MiB/s, with
chunks of 32 KiB, gave no gain beyond the spread of three alternating runs, so the pace stays.

| Bystanders' p99, ms | 24 MiB/s | 12 MiB/s |
|---|---|---|
| To the next site | 9.5, 14, 22 | 12, 18, 15 |
| Across an ocean | 9.3, 12, 21 | 8.4, 9.9, 13 |

The host was contended in the third pair.

## What the slow requests of a move waited for

**The disk.** With the nodes' data on tmpfs, bystanders' p99 in a 64 MiB move was 3.0 ms, against 9.1
and 10.2 on the disk (one run each, on a quicker machine than the one above). So it was not the
copy's CPU. Once the store wrote its tables in slices it was 2.9 to 4.8 ms in five runs, at the same pace.

**A gateway that nobody told.** One run had a request 76 ms beyond its path. The simulator, with the
same traffic, showed one of 70: it entered at the *new owner's* node, whose cache still named the old
one, and crossed the ocean twice. A gateway learned only from replies, and one with 40 requests a
second has none at the cut-over about one time in twenty. Now the source tells every site that has used the object. That also spares a lone traveller one far request after each move.
Checking the gateway's own replicas would need no letter, but costs every far request a lookup and
helps only members.

**The map.** Sites of one city differ by up to 17 ms across the ocean. The path of a request that
meets a cut-over is counted through both owners and back, but the answer takes the new owner's own
link, which may be that much longer. It is most of the figure at a cut-over, and leaves little of the
20 ms.
