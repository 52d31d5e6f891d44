# A change feed from the backup's log

## The problem

A model that tried Roost as a new user could not find an order by e-mail, or count sales by the minute, without having planned an index. The only way out was a whole export. The continuous backup already had every entry, in one order, and cost no write anything. So the feed reads that.

## The log is not a list of changes

An entry has the net edits of each space. Three things in it mislead a reader that takes data rows at their word:

| In the log | A plain reader would |
|---|---|
| A large object's rows are copied ahead of its move | Invent writes. These come with no header, so they are easy to leave out |
| A departure clears the object's space, and the entry's earlier edits with it | **Miss writes.** Most births are like this, and so is an expiry that retires at once |
| An arrival writes the rows that came along, merged with any write that followed in that entry | Give old rows again |

| Option | Verdict |
|---|---|
| Give a moving object's rows again, and let readers skip by version | No state and no change to nodes. But a count of sales would be wrong, and a delete that retires at once is still missed |
| The reader keeps all rows, or all versions | Exact. But its memory follows the data, and each run from cron would read every base |
| Look up the object's earlier state at each move | A shard's base and log for each, thousands of times a second |
| Nodes seal the entry before a departure and after an arrival | It would slow every birth by a commit |
| Nodes write a second, logical log | It doubles what each write ships |
| **A departure notes the keys that its entry had touched, and the reader keeps digests of what is in transit** | Built |

The first five were rejected by argument. A note is the *removal* of a row that never exists. So it leaves nothing in a shard, needs no new format, and release 0.4.0 applies it unread. Its value is in the handoff, which the same entry has.
Nodes write notes only while a backup runs. A departure without them is of the earlier release, and breaks the feed instead of being guessed at.

In 30 simulated seeds, 4,691 of the 10,358 departures that readers met had a change in their own entry, 217 of them after a copy had gone ahead. Of 9,661 arrivals 1,735 had one, and 49 also left again. Those seeds make such meetings far likelier than real traffic does.

## One order, and no partial one

The feed steps from cut to cut, so it goes only as far as the slowest shard. Following each shard by itself would be about 2 s fresher, and would outlast a stuck shard. But it would have to hold back each moved object until its old shard had caught up, with no bound.
With cuts, the cursor is one stamp, and the tables are always one state of the cluster, so a join of orders and seats is right.

We first committed at every cut. But a large restore, and now a long migration, clears an object in one entry and places its rows over many, so SQL could see half a hall. The feed now gives no cursor until that has ended. The price is that overlapping ones hold up every commit.

The cursor also has each shard's last stamp. Otherwise a cluster and its store that were both put back to an older copy would look like a quiet spell.

## The tables

| Option | Verdict |
|---|---|
| A row for each object, with all its data as `jsonb` | The nicest to query. But each sale would rewrite a hall of 60,000 seats, and a long log would pass `jsonb`'s limit |
| A column for each field | Every deploy would need DDL, and old schemas' rows do not fit |
| **A row for each stored value,** as `export --plain` has | Built. A change costs its own size |

Any buyer can send NUL or `1e999999`, which `jsonb` refuses, and one refused row would stop the feed for good. So a scanner mends or leaves out such values, and keeps the original beside them. Keys of 4 KiB pass an index's limit, so the primary key has a digest of long ones.

A resync deletes in one transaction. `TRUNCATE` would block queries throughout, and a swap of tables would drop users' indexes and views.

## How fast it is

A shard ships every 3 to 4 s, so with 20 shards the last whole cut should be about 3.5 s old. That is the floor, and the reader's poll adds up to 0.5 s.

`scripts/time-feed URL --rate R --objects N --seconds S` runs one metro, the generator, the reader and PostgreSQL 15 with its default settings on one machine, in real time. The store is a folder. Each row is one run, and every run ended with the tables equal to an export.

| Requests/s, objects | Cores | Behind: median, most | The reader's cores and MiB | The whole run again: JSON, tables | Present rows into tables |
|---|---|---|---|---|---|
| 500, 1,000 | Busy | 3.6, 4.4 s | 0.03, 58 | 4,955 lines: 0.4, 0.5 s | 2,729 in 0.8 s |
| **41,665 (peak), 100,000** | 12 quiet | 3.8, 4.8 s | 0.09, 263 | 1.19 million: 2.7, 10.3 s | 508,000 in 8.7 s |
| The same, with a node killed | 12 quiet | 3.9, 5.3 s | 0.10, 257 | 1.19 million: 2.9, 13.8 s | 507,000 in 10.7 s |
| 10,000, a million | Busy | 3.9, 4.9 s | 0.05, 206 | 1.20 million: 8.3, 23.6 s | 1.12 million in 38.6 s |

The runs at peak lasted 45 s. So the reader alone has room for about 15 such metros, and PostgreSQL for three or four. Reading and writing take turns, and one connection writes: those are the next limits. No feed of 240 sites was tried.

With ten sites, the TypeScript on-sale at 1,000 requests/s, SeaweedFS as the store and a node joining, it was at most 4.3 s behind.

Three alternating pairs on a busy machine could not tell what the notes cost: the same build gave 4,900 to 6,000 requests/s a core. In a profile at 15,000 requests/s, all of `vacate`, which makes them, had 4 of the nodes' 14,600 samples. That leaves out what members spend on applying them.

## What the tests found

The simulator's story checks three things: the reader's data equals an export's after each step, no row comes twice, and each answered write is in the first change at or after its version. It found no bug in the feed. Three failures were the tests' own.
In one, the story enlisted a node before its shards had bases, which a real node waits for. The feed broke there, and the backup's own windows showed the same gap.

**What they missed.** The notes first took the space `2`, which looked free in the layout. `roost_storage` declares it, for the row that has members keep unshipped log. So each departure erased that row until the next shipment.
A model tester killed all five nodes under load, and got a gap of 4 s. No story had a move *and* megabytes of unshipped log before its crash. One does now, and a test holds the spaces' names apart.

## What is left

- A whole import gives an object's schema only with its last page, so the feed fails there instead of holding the pages.
- A migration that rewrites no row gives no line, so `schema` is that of each row's last write.
- Each poll lists a bucket's whole folder for the hour, twice for a shard that is due. Listing from the last name would be cheaper. No real S3 has been tried.
