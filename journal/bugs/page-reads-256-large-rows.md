# A page of 1 MiB can read 400 MB on the node's thread

**Open.** Covers `storage/page-reads-256-large-rows`, found by the model tester of storage.

**How it showed.** `roost inspect` of a log with 256 short values and then 200 of 2 MB took a node from 23 to 420 MiB, and held other objects' writes for over
300 ms.

**Cause.** `fill_page` doubles its scan by the short rows that it has seen. The store's `stride` stops at 1 MiB, but `SpaceView::stride` calls `scan`, which has
no bound in bytes.

**Elsewhere, by reading.** Lists, exports, moves, repairs, snapshot copies and handlers' scans read in the same way.

**A fix.** Bound scans in bytes, through every layer.

**Test.** `known_bug_a_page_reads_little_more_than_its_budget` counts the bytes that the store gives: 128 MB for one page. It holds with the short rows last.
