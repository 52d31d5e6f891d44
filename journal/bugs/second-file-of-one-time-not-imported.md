# The second export of one time was not imported, and the command succeeded

Found by a model tester of the backup tools.

**How it showed.** Two tenants, or two classes, were exported from a continuous backup as of one time. The second import said that all of the file was in, exited 0, and restored nothing.

**Cause.** A file's id was a hash of its cluster, time and cut. Those tell live exports apart, but all exports of one time from a store share them. The same id let one file skip the check for a fresh cluster
while another was unfinished, and mark that one as finished.

**Fix.** The id also covers the names of the file's objects, as a sum of digests, and whether it is of one class. An import that 0.3.0 began keeps its old id, which its objects' receipts hold. It is recognised by
that id, its tenants and its class together, all of which the ledger has.

**Rejected.**

- Putting the filter in the header would not help the files that exist.
- The trailer's checksum depends on the order of the records, so a second export of the same time might not resume the first.
- Keeping the old id until another file has it would let two imports that begin together both take it.

**What stays.** If 0.3.0 marked an interrupted import as finished in that way, the ledger cannot tell. Import into a fresh cluster. A file of format 1 keeps the old id, since the keys of its effects come from it.

**Cost.** The command of 0.3.0 cannot resume an import that a later one began. It refuses.

**Test.** `each_file_of_one_time_is_imported_and_none_finishes_another`.
