# A long migration kept names and cycles until it failed

Found by a model tester, on real processes of 0.5.0.

- **How it showed.** Walking 80,000 rows with records failed with "out of memory". Building a small cyclic order for each of 60,000 rows failed at the limit of 35 ms. Both objects then answered 500.
- **Cause.** The sandbox is made for short runs, whose memory is restored afterwards. So the host never freed a record's names, and the collector first ran at 16 MiB of garbage, on the account of one row.
- **Fix.** Names are freed as records go in and out. After each 20 ms of a migration the host collects, outside the budget, and the engine no longer does.
- **Wrong guess.** Freeing the atoms made the tester's script hold, and the new test still failed: the text of each name that is written leaked too.
- **Dropped.** A low threshold for the engine: a migration that keeps a large `Map` would still be charged for each collection. Collecting when memory grows: it would grow a little more each time.
- **Cost.** One more call into the engine for each name of a record, in every turn. A migration that keeps much spends more of its time collecting.
- **Left.** The names of members that are null stay until the run ends, and a migration may open 2²⁰ ranges at most.
- **Tests.** The last two in the sandbox's `long_migrations`.
