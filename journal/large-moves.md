# Moving a large, busy object

**Problem.** A move of a queue with 6.45 million buyers, under 5,000 joins a second, refused a fifth of the joins and held some for 1.4 s at about its cut-over. No move may add over 20 ms.

## What it was

Every run below fills a queue with keyed joins on `one-metro.json`, and then moves it to the next site under 5,000 joins a second over WebSocket.

**The refusals came from full threads.** They were first put down to the rule that slows writers who outrun a copy. But with 4.8 million buyers on a busy machine, four fifths were refused and that rule
never acted. The gateways refused them, because the shard was behind. It needs no large object: 600,000 buyers show it, and size only decides how long it lasts.

Pages were paced by their bytes, at 32 MiB/s. A buyer is a few rows of some dozens of bytes, so that was about 400,000 rows a second, and a row costs the same however small it is.
With one thread for each node, reading pages was a quarter of the source's samples. Applying them was a seventh more, since in one metro the source is also a member of the target. A plain follower spent a fifth on it.

**The move also freed a view on the shard's thread, just before its cut-over.** It keeps the object as it was at the first page, so that pages do not chase a growing list. That view holds the changes that were
in memory then, and by the end nothing else does. Dropping it took 36 and 50 ms with 770,000 buyers. It grows with how far checkpoints were behind, and not with the object.

Two guesses were wrong at that size. The last record had only 50 kB of changes, and no node's checkpoints fell so far behind that its writers had to wait.

## What changed

| Change | By itself |
|---|---|
| Each row of a page is charged 3 µs of background time, which makes about 120,000 rows a second | On eight shared cores, one run each: the median during the move fell from 19.7 ms to 5.8, and the p99 from 34 to 12. The slowest was still 69 ms, at the cut-over |
| The same with 6 µs | The move took twice as long. The machine was too busy in that run to show any gain |
| Pages after the first are read four at a time on the reader's thread, which also frees the view | Not timed by itself. It removes the quarter and the 36 to 50 ms above from the shard's thread |

A page that is read elsewhere is out of date when it comes back. A shard's copy leaves out the rows that changed meanwhile. A move needs no such set: it takes the view when no change waits, and sends
the pages before any later change.

Together, on a 32-core machine with no link-time optimisation, alternately, with 580,000 to 700,000 buyers. The median and the p99 are the middle ones of the half seconds from the order until 1.5 s after the move.

| | Before | | | Now | | |
|---|---|---|---|---|---|---|
| The host kept the machine waiting, s | 32 | 8 | 1 | 16 | 44 | 0.1 |
| Joins refused | 19% | 4% | 0 | 0 | 0 | 0 |
| Median, ms. It is 5 to 6 with no move | 109 | 19 | 15 | 6.0 | 6.6 | 6.0 |
| p99, ms. It is 6 to 11 with no move | 207 | 39 | 36 | 10.7 | 12.9 | 11.0 |
| The slowest, ms. It is 9 to 24 with no move | 339 | 379 | 176 | 28 | 47 | 25 |
| The move took, s | 3.3 | 3.7 | 3.5 | 12.5 | 12.6 | 12.5 |

## What it costs

**A move of small rows takes three and a half times as long.** By arithmetic, rows of a kilobyte go a sixth slower. The charge is to the node's budget for copies, so a repair from the same node waits for it too.
Writers of small rows outrun such a copy sooner: by arithmetic, from about 27,000 joins a second.

## Beside a control

A queue of 13 million once had a join take 37 ms during its move of 229 s, with no run beside it to show the machine's own worst. These are three fresh clusters of a release build, with about a million buyers and 5,000 joins a second.
Each move took 19 s, and no join was refused. Nothing was changed for it.

| | For 15 s before the move | During it |
|---|---|---|
| p99 of the middle half second, ms | 5.4 · 5.9 · 5.8 | 7.9 · 7.8 · 8.4 |
| The slowest, ms | 13.0 · 14.6 · 61.1 | 14.3 · 16.9 · 81.6 |

So two moves added at most 13 ms to a median of under 5. In the third the host was busiest, and it shows neither a hit nor a miss.

## Open

- The 1.4 s itself was not seen again, so it may have a cause beyond these two. The view also keeps every table that the store had when the move began, and all are deleted at its end.
- A target takes chunks while its checkpoints are behind, where a shard's copy waits. No run showed that to matter.
- Snapshot copies and exports still read their pages on a thread that serves requests, and snapshot copies are still paced by bytes alone. Neither was timed.
