# A keyed write applied again after a restore, if its object had been deleted

Covers K11 and `operator/k11-deleted-key`. The manual admitted it, and the model tester of the operator's tools showed it.

**How it showed.** A keyed `cart/add`, a delete, an export and an import. The same request, seconds later, brought the cart back.

**Cause.** The export left out an empty object unless it had work or a place to keep. Its idempotency records did not count.

**Fix.** They count. The format already had empty objects, and an import already restored their keys, so nothing else changed. That covers keyed refusals on an id that was never filled, too.

**Test.** `a_keyed_write_of_an_object_that_was_deleted_applies_once_across_a_restore`.

**Cost.** An export has a record for each object that was deleted within its keys' lifetime, and counts it. Those records hold the answers that the keys stand for.
