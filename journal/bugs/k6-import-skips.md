# An import left objects out and exited 0

Covers K6, `operator/k6-import-skips`, `operator/pipe-rerun-mixes-cuts` and `operator/import-stops-on-confined`. The manual admitted the first, and the model tester of the operator's tools showed them all.

**How it showed.** One early `cart/add`, or a message from another class's file, kept a cart's whole backup out, and a bought ticket was gone. A broken `export - | import -` that was
run again, as its error advised, mixed two cuts: 20 of 20 sold orders had their seat free. Both exited 0 with "left alone N". And one object that could not be placed stopped the import
before the last pages of all others, which then answered 503.

**Cause.** One answer, "exists", stood both for an object that this very file had filled and for one that anything else had. The second even got the file's receipt, which kept the file out for good.

**Fix.** Only the file's own receipt counts as done. Any other object in the way is named, gets no receipt, and fails the import once the rest is in. Deleting it and running the import again
restores it. An object whose id is claimed, and that stays retryable for a minute, is named in the same way, and the import goes on. The advice after a broken import now says that it needs the very same export.

**Not done.** Overwriting, which would lose an acknowledged write. A record of the restore in the ledger, which would refuse a second cut before any of it is used and hold the tenant's calls
meanwhile, is the whole answer, and there was no time for it.

**Tests.** `an_id_that_is_in_use_fails_the_import_by_name_and_is_restored_once_it_is_deleted`. `an_import_that_is_run_again_brings_back_nothing_that_was_deleted` expected that an object which
had been passed over was never restored. That was the bug, so it now expects one restore there, and none after that.

**What the first fix got wrong.** A model tester of it found two bugs.

- `import-outage-releases-work`: it went on after any retryable failure. In an outage of a minute that left a cart out and started an order, whose message then created the cart, and a paid ticket
  was lost either way. I had read the comment that says why stopping is bad, and not the module that says why work waits. Now only a claimed id, to which messages wait, lets the import go on. Tests:
  `no_work_starts_while_an_outage_keeps_an_object_of_the_file_out` and `a_confined_object_that_cannot_be_placed_for_now_holds_up_no_other`.
- `mixed-import-skips`: an owner that runs d031bd6 says "exists" of both, and the new command called that an earlier run. Until `finish-upgrade` it now fails for every such id. The test of the last release checks that.

**What is left.** An object that is deleted between two cuts stays from a broken import of the first. [Objects that are refused a place](import-no-place.md) and
[the receipts of d031bd6](advised-rerun-vouches-falsely.md) have been dealt with since. Deleting an id in use drops what was written to it, such as a ticket that another class's file has just sold, so the error advises a fresh cluster first.

**Cost.** A script that imports over live objects now sees a failure.
