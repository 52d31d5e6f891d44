# A birth site is dropped for reserved ids that are created in bulk

Covers `objects/birth-hint-dropped`. Found by the model tester of objects.

**How it showed.** An office read 300 new ids and created them all for London. 110 to 124 stayed in New York. Without the reads, none did.

**Cause.** A read reserves the id, so the write is not its first request and needed a full transfer. A node begins none while it has 32, and nothing recorded the site for later. [Imports met the same limit](import-strands-objects-at-registrar.md).

**Fix.** Births [wait in a queue](birth-at-dead-site.md). A small one leaves in one record once its shard has answered, and a large one when there is room for its transfer. From `finish-upgrade` on the queue is stored, so it outlasts its leader.

**Cost.** One row written and removed for each birth that waits. Not measured.

**Still so,** by reading. A change of leader during the transfer of a newborn of over 16 KiB leaves it where it is, until demand moves it.

**Tests.** `reserved_ids_that_are_created_in_bulk_are_born_in_their_birth_site` and `an_object_that_waits_for_its_birth_site_still_goes_there_under_a_new_leader`, in `stories/births.rs`.
