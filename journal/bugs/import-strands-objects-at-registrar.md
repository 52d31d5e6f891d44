# An import left objects that had a timer at their registrars

Found by a model tester of the operator's tools, and reported as `import-strands-objects-at-registrar`.

**How it showed.** Of 600 seat maps with plain ids and one hold each, all in New York, 258 were left at their registrars in nine other sites, 142 of them 150 ms away, in 2 runs of 2. With no holds, none was.

**Cause.** An object with work or of several records gets its last page in the second pass, and went to its site only then. That took a full transfer, a node begins none while it has 32, and all those pages come at once.

**Fix.** An unborn id leaves for its site with its first page, in one record, as any newborn does. Later pages follow it.

**Test.** `objects_that_wait_for_their_last_page_all_return_to_their_site`: 255 of 600 stayed behind before.

**What is left.** An id that is not unborn, because it was read or deleted lately, met [that limit](birth-hint-dropped.md) until births were queued.

**Cost.** Later pages take a hop more, and the copy afterwards is spared. Not measured.
