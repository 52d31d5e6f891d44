# An import that is run again after `finish-upgrade` succeeds with an object left out

**Open.** Found by a model tester of the second fixes to the edge.

**How it showed.** During a rolling upgrade, a cart of the file was already in use on an owner that ran d031bd6. The import failed with "cannot vouch for", and advised
running it again. After `roost finish-upgrade` it exited 0 with "1 from an earlier run", and the cart lacked the file's ticket. After a delete of the cart, a rerun
exited 0 too, and the cart was empty. The manual says that an import succeeds only if every object of the file is in. With every node upgraded before the first import,
it fails with `in_use`, as it should.

**Cause.** The old owner stores the file's receipt for an id that it skipped, and new owners trust that receipt. [The fix](k6-import-skips.md) in b52c5db
doubts the answer `exists` only until wire 5 is in force.

**d031bd6** has it: it skips the object too (K6), though it says only that the object "existed or had been imported".

**A fix.** Not tried. Receipts that this release writes would have to differ from older ones, which prove nothing. Ignoring the old ones would bring back objects
that were deleted after a true restore. Until then, import only once every node is upgraded.

**Test.** `known_bug_an_import_that_the_last_release_left_short_succeeds_only_once_all_is_in`, which runs the real d031bd6.
