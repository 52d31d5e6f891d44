**Open.** A birth site is dropped for reserved ids that are created in bulk.

Covers `objects/birth-hint-dropped`. Found by the model tester of objects.

**How it shows.** An office read 300 new ids and created them all for London. 110 to 124 stayed in New York. Without the reads, none did.

**Cause.** A read reserves the id, so the write is not its first request and needs a full transfer. A node begins none while it has 32, and nothing records the site for later.

**After an import.** [Imports met the same limit](import-strands-objects-at-registrar.md), and now do only for ids that were read or deleted lately.

**A fix.** Queue births. [Inviting every newborn](birth-at-dead-site.md) needs that queue too. A change of leader drops a birth's transfer as well (read, not run).

**Test.** `known_bug_reserved_ids_that_are_created_in_bulk_are_born_in_their_birth_site`, in the simulator's stories.
