# An import left objects out and exited 0

Covers K6, `operator/k6-import-skips`, `operator/pipe-rerun-mixes-cuts` and `operator/import-stops-on-confined`. The manual admitted the first, and the model tester of the operator's tools showed them all.

**How it showed.** One early `cart/add`, or a message from another class's file, kept a cart's whole backup out, and a bought ticket was gone. A broken `export - | import -` that was
run again, as its error advised, mixed two cuts: 20 of 20 sold orders had their seat free. Both exited 0 with "left alone N". And one object that could not be placed stopped the import
before the last pages of all others, which then answered 503.

**Cause.** One answer, "exists", stood both for an object that this very file had filled and for one that anything else had. The second even got the file's receipt, which kept the file out for good.

**Fix.** Only the file's own receipt counts as done. Any other object in the way is named, gets no receipt, and fails the import once the rest is in. Deleting it and running the import again
restores it. An object that stays retryable for a minute is named in the same way, and the import goes on. The advice after a broken import now says that it needs the very same export.

**Not done.** Overwriting, which would lose an acknowledged write. A record of the restore in the ledger, which would refuse a second cut before any of it is used and hold the tenant's calls
meanwhile, is the whole answer, and there was no time for it.

**Tests.** `an_id_that_is_in_use_fails_the_import_by_name_and_is_restored_once_it_is_deleted`. `an_import_that_is_run_again_brings_back_nothing_that_was_deleted` expected that an object which
had been passed over was never restored. That was the bug, so it now expects one restore there, and none after that.

**What is left.** An object that is deleted between two cuts stays from a broken import of the first. An object that is refused a place stays unavailable. An owner that runs d031bd6 still says "exists" of both.

**Cost.** A script that imports over live objects now sees a failure.
