# A return to an abandoned file left out what its first run had brought

A model tester found it, on real processes.

**How it showed.** The import and `resume` succeeded, with 1 of 10 objects.

**Cause.** Receipts outlast deletes, and counted as objects that are in.

**Fix.** A file that was given up in a tenant is refused there. A new id for the file would have let its work run twice.

**Cost.** It needs a fresh cluster, even if the first run had brought nothing.

**Test.** `an_abandoned_file_leaves_no_object_and_no_place_and_cannot_come_back`.
