# What snapshot copies cost a driver

**Problem.** On thirty machines at peak, drivers were 90% busy at 7,000 requests/s. One metro on one machine, where we had done all our tuning, has no copies at all: every node is a member of every shard.
With five metros, a quarter of each driver went on them:

| Of the driver, in a build with no inlining between crates | % |
|---|---|
| Applying changes to copies that a holder feeds | 6.3 |
| The same as a holder | 4.6 |
| Decoding them, two allocations a row | 4.3 |
| Beats and renewals | 4.2 |
| Encoding, measuring and freeing them, and their share of the packets | About 5, by estimate |

That work follows the whole cluster's writes, not the node's requests. A far node read a hot object once for about 120 writes, and the budget let one read a second pay for 64 kB/s of changes.

## Two cuts

- **A delta keeps its rows in one allocation,** with the same bytes on the wire.
- **Changes have a price.** A copy that only saves the way to its region's holder may take 1 KiB of them for each read. Past 100,000 changed rows a second on a node, the price of the others rises too. That limit has only a unit test: we do not know that any run reached it.

Thirty 8-core machines, smooth, at peak, in turn. The two were not timed apart, and the new build had frame pointers and eight codegen units against one.

| | Before | After |
|---|---|---|
| Near writes' p50 / p99, ms | 11.9 / 48 · 9.6 / 53 · 9.4 / 50 | 12.7 / 52 · 9.5 / 31 · 9.6 / 49 |
| Requests/s for each core | 5,390 to 5,410 | 5,250 to 5,460 |
| Reads a second that a node asks of a holder | 188 | 305 |

So **nothing that a user sees changed.** The copies' share of a driver in the rough on-sale did fall from about 25% to 14%, though between builds that inline differently. A driver with time to spare makes more rounds,
and on these machines the tail belongs to their hosts. I had expected a millisecond.

## What is left, and is now the limit

| Bed | What it showed |
|---|---|
| 240 machines, for seconds after the load had ended | Drivers were still 38% busy or more, at 1,500 batches a second and no request. We take that for beats and renewals, which pass every shared object at both ends. There is no profile |
| The same, under load | A gateway beside the busiest sales sent 13,000 snapshot reads a second to their owners, and one owner ran 41,000 turns. The generator's sessions are far busier than a buyer's, so they are nearly always ahead of a copy. Our new price may have dropped those copies too: we could not tell the two apart |
| 36 machines as one region, at 18,000 requests/s a site | The six fullest drivers spent about 38% on copies: 22 applying, 6 on beats and renewals, and 10 on the wire. Their rounds took 4 to 5 ms |

In the last, a copy's upkeep for each read that it answered was, by my estimate, about what forwarding that read costs. So another price would gain little. These were left, largest gain first, and [the first three have since been built](copies-off-the-driver.md):

1. **Keep copies on a thread of their own.** Subscriptions need only messages, the map and the time, and client threads already read what they publish. The driver would pass bundles on undecoded.
2. **Let shared objects rest,** as watched ones do, so that a beat visits only what has changed.
3. **Send a near read that is ahead of its copy to a follower,** which is a millisecond behind and needs no copy. That takes nearly half of a hot object's requests off its owner.
4. Have a holder push to each subscriber at that subscriber's pace, and not at its own.
