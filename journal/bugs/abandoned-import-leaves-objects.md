# An older export left the objects of an abandoned import

It was what remained of [an import that takes over from another](takeover-keeps-other-files-keys.md), and was found by the model that fixed that.

**How it showed.** An import was killed, and an older export imported in its place, with exit 0. An object that only the newer file had was still there, so the cluster held parts of two cuts.

**Cause.** An import drops what another left only at the ids that its own file names, and nothing recorded that another had been there.

**Fix.** An import notes its beginning and its end among the changes of the configuration. It does not begin beside an unfinished one that shares a tenant with it, unless both
are of single, different classes. The ledger orders the changes, so of two that race one is refused. `--abandon-unfinished` is for a live cluster whose first file is lost, which could otherwise never import again.

**Rejected.** Dropping the other file's objects would also drop what clients have written to them since. Looking for ids that are partly imported needs no record, but a killed import may
have left none: objects without work are whole at once.

**What stays.**

- Before `finish-upgrade` nothing is noted, since d031bd6 cannot read the change. A fresh cluster is always finished, so this takes a live one in the middle of its upgrade.
- A killed import's object with work, or a confined one that waits for a site, answers 503 and fails exports until a rerun or a delete. That is meant. To answer as if it were empty would let a
  client fill the id, and an export that left it out would lose its messages unnoticed. To start its work would send messages to ids whose data has yet to come, which would make them anew and keep that data out. The export's error names the object and both ways out. `an_object_whose_import_was_killed_takes_no_write_until_the_next_run` holds it to that.

**Cost.** Two changes of the configuration for each run, which are kept for good, and none once a file is all in. Imports of overlapping exports no longer run at once. Not measured.

**Test.** `an_older_export_is_refused_beside_the_objects_of_a_killed_import`, on real processes. It replaces a story of the simulator, which has no ledger.
