# A checkout that is sent again after a restore charges the card twice

**Open.** Covers K12 and `operator/k12-charged-twice`. The manual admitted it, and the model tester of the operator's tools showed it.

**How it showed.** A seat was held, the cluster exported, and the order started under a key. After the restore the same request under the same key made a second
charge, with no refund, in 2 runs of 2.

**Cause.** `Owner::apply` begins a new chain of effect keys for each request, whatever its idempotency key. And Larkspur's `reference` holds the time and the
version, and is part of the charge's arguments, so of its key.

**A fix.** Both must change. A key may be used again once it has expired, or after a delete, and that request must not get the first one's effect keys. Work in
an older export must keep its keys.

**Test.** `known_bug_a_keyed_checkout_that_is_repeated_after_a_restore_is_paid_for_once`. It holds if the export follows the checkout.
