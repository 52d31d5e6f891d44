# An export's header named an erased id

Found by a model tester. No release has it: it came with the blocks and the places of `roost each` in the header.

**How it showed.** After `roost each`, a delete and `backup erase`, exports still had the id, which may be a person's name.

**Cause.** A place names its last id and each that has failed, and a block may name one. Erasures were applied only to objects.

**Fix.** If the header would name an erased id, the export first reads the ids of that class. Unless the id is in use again, it leaves the place's lists and the blocks, and the run goes on after the last id before it (`erased_names.rs`). A finished run names no id.

**Options.** To drop every id that was ever erased would skip or unblock its next life. A digest in its place cannot say where a run goes on.

**Cost.** Such an export reads that class twice, and holds its ids in memory. A block on an erased id that has no object is not restored.

**What stays.** A partial export hides nothing, since the lost shards may have the id, or ids next to it that a run would then call twice.

**Test.** `an_exports_header_names_an_erased_id_only_if_that_is_in_use_again`.
