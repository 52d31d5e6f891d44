# An import that was run again after `finish-upgrade` succeeded with an object left out

Covers `advised-rerun-vouches-falsely` and the rest of `mixed-import-skips`. Found by a model tester of the second fixes to the edge.

**How it showed.** During a rolling upgrade, a cart of the file was already in use on an owner that ran d031bd6. The import failed with "cannot vouch for", and advised
running it again. After `roost finish-upgrade` it exited 0 with "1 from an earlier run", and the cart lacked the file's ticket. After a delete of the cart, a rerun
exited 0 too, and the cart was empty.

**Cause.** The old owner stores the file's receipt for an id that it skipped, and new owners trusted that receipt.

**Fix.** An owner that takes a file's last page adds a second receipt, the complement of the file's id, which d031bd6 carries along as it would another file's. Only that one counts as done. The plain one alone fails the import
by name, with `unproven`. And while a node runs d031bd6, the command first asks which ids of a batch exist, and sends none of those, so they get no false receipt, and a delete and a rerun restore them.

**Why `unproven` stays.** An id that d031bd6 restored and a client then deleted has the same rows as one that it skipped and an operator then deleted. Restoring either would revive the first, and its effects.
So that file needs a fresh cluster for that id. Refusing every import until all nodes are upgraded was simpler, but would take restores away in the middle of an upgrade.

**Test.** `an_import_that_the_last_release_left_short_succeeds_only_once_all_is_in`, which runs the real d031bd6, with its own command and with this one.

**Cost.** Up to ten bytes for each restored id. Running again an import that d031bd6 had finished now fails, and changes nothing. While a node runs d031bd6, a batch takes one more call (not measured).
