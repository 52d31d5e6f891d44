**Open.** A birth site is dropped for reserved ids that are created in bulk.

Covers `objects/birth-hint-dropped`. Found by the model tester of objects.

**How it shows.** An office read 300 new ids and created them all for London. 110 to 124 stayed in New York. Without the reads, none did.

**Cause.** A read reserves the id, so the write is not its first request and needs a full transfer. A node begins none while it has 32, and nothing records the site for later.

**After an import.** `import-strands-objects-at-registrar`, found in this round by a model tester of the operator's tools, meets the same limit. Of 600 seat maps with plain ids and one hold each, all in New York, 258 were left at their registrars in nine other sites, 142 of them 150 ms away, in 2 runs of 2. With no holds, none was. An object with work or of several records gets its last page in the second pass, so that is not its first request, and all those pages come at once. The next export records the wrong site. The test below does not run an import.

**A fix.** Queue births. [Inviting every newborn](birth-at-dead-site.md) needs that queue too. A change of leader drops a birth's transfer as well (read, not run).

**Test.** `known_bug_reserved_ids_that_are_created_in_bulk_are_born_in_their_birth_site`, in the simulator's stories.
