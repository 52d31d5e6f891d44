# Short promises

**Problem.** Every failover waited out a promise of 900 ms, and a gateway then needed its link to fall silent before it looked for the
next leader. A trial with a fixed promise of 270 ms had given 322 to 355 ms, but tripled an idle node's heartbeats.

## Chosen

**Each message carries its promise's length.** A busy shard asks for 230 ms, whose lease of 204 just covers a link of 200 ms. It adds three
times what its quorum takes to answer, and a quarter of what the node has lately lost to hiccups. So there is no cliff between near and far,
and a crowded machine lengthens its own promises. Entries renew promises, so only a follower that has acknowledged nothing for 50 ms gets
an extra heartbeat.

**Safety.** An ack names one message, by its stamp and its length, and the leader keeps the grant that lasts longest. A member keeps the
latest end within a term. The planted bug `ShortenedPromise` is caught by a story and by unaided seeds, in which nodes change the length at
random. Two things were not obvious:

- A restarted member used to be covered, once confirmed, by the 900 ms that it promised then. It may now promise 230, so it keeps the end of
  what it may have forgotten.
- An ack that gave only the promise's end would carry a long promise from before the leader's clock stood still into the time after it.

The commit in three hops and proofs of freshness ask only whether the lease is held now, so they did not change.

**Everyone polls early, and answers late.** Taking turns cost 20 ms and the furthest round trip for each dead member ahead in the
succession. Now all poll 30 ms before their promises end. A voter refuses, keeps the poll, and backs the best candidate when its own promise
ends. Granting at once with "free in x ms" would save half a round trip more, but a grant could then outlive the leader's return. It was not built.

**Gateways inquire.** An answer that is 150 ms late makes the gateway ask the members who leads, and the winner answers at once. No request
waits for that, so a slow link costs a few notes. Shortening the link's 300 ms of silence instead would have put it at the edge of a slow link.

## Figures

The longest wait for an orphan, in ms, when a site and one more machine are lost. Before is commit e6eafbd.

| | Before | After |
|---|---|---|
| Simulator, killed, crashed or frozen, 12 seeds | 817 to 987 | 201 to 277 |
| Simulator, a lone caller whose usual wait is 77 ms | 1,044 | 378 |
| `site-loss --freeze --rate 3000 --orphans 500`, tmpfs | 1,116 · 959 · 1,032 | 280 · 291 · 376 |
| The same with `--rate 8000 --orphans 3000`, tmpfs | 2,378 · 2,412 · 1,446 | 905 · 1,454 · 1,589 |
| That on disk | 993 · 2,802 · 2,095 | 638 · 2,397 · 463 |

The real runs alternated, on ten sites and 32 cores that other work kept at a load of 65 to 120. In the last two rows it was near 120, and
they miss the target of 400 ms. In the one that was looked into, other regions' calls took 4 s too. Nothing was timed at peak.

On that machine, 180 s of the on-sale at 6,000 requests/s had no election, though one call took 520 ms. An hour on separate machines has not been run.
In the simulator, 16 spells in which up to all links took 200 ms deposed no leader.

**A wrong guess.** A new leader began with long promises, since it had counted no requests. A second loss within a second then took 600 ms.
It now starts with the length that its predecessor asked for.

## After a cut heals

Searches for leaders had backed off to 1.6 s. Now a silent peer that is heard again is probed at once, and its answer makes every search ask again.

| New calls in the site that was cut off, ms | Before | After |
|---|---|---|
| Simulator, the longest from 250 ms after five cuts of 1.5 to 15 s | 576 to 1,998 | 25 to 60 |
| `limp --ailment long-cut`, p99 beyond the path in the first second | 3,078 · 3,222 · 3,588 | 91 · 532 · 462 |

Calls of the first moments join those that have waited, which leave at the backlog's pace: up to 620 ms in the simulator. A real cut also
leaves dials asleep between the kernel's SYNs, so fresh attempts are made beside them. An emulated cut drops no SYN, so only unit tests cover that.
