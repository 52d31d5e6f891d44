# A page of 1 MiB could read 400 MB on the node's thread

Covers `storage/page-reads-256-large-rows`, found by the model tester of storage.

**How it showed.** `roost inspect` of a log with 256 short values and then 200 of 2 MB took a node from 23 to 420 MiB, and held other objects' writes for over 300 ms.

**Cause.** `fill_page` doubles its scan by the short rows that it has seen. The store's `stride` stopped at 1 MiB, but `SpaceView::stride` called `scan`, which has no bound in bytes.
Lists, exports, moves, repairs and snapshot copies read in the same way.

**Fix.** A view's stride reads the store in strides, and ends at 1 MiB itself. Both use `first_stride`. A handler's scan still gets the rows that it asks for, under a turn's own limit.

**Cost,** not measured: these reads no longer use the store's cache of repeated scans.

**Test.** `a_page_reads_little_more_than_its_budget`, which was expected to fail. It counts the bytes that the store gives, which were 128 MB for one page.
