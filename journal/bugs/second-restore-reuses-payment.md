# A second restore sells a seat on a charge that was refunded

The model tester of the restore fixes found it, on real processes of 9046093. It came with 1f4eec2. This also covers one export that is restored twice, which was known.

**How it showed.** Monday's file was restored, and that cluster exported on Tuesday before the hall's next payment. An order was then charged and refunded there. Tuesday's
file was restored and the order sent again: it was `sold`, with no charge standing. If instead it had been sold and its hold had lapsed since, it ended `refunded` with
no seat, and its charge stood. It held if another order was paid before Tuesday's export. d031bd6 charges twice here.

**Cause.** Payments were named by a count of restores, which rose only at a payment, and by one however many had passed. Both later clusters counted 1, so they shared a
reference, which was also the key, and the payment server replayed its approval.

**Fix.** Each restored hall takes a name that no other has, and charges go out under their effects' keys. So no approval is a replay of another cluster's. The hall takes
the name at its first change of any seat, not at its first payment, so that the next export has it. See [the decision](../payments-across-a-restore.md).

**Cost.** A file that lacks that name cannot undo its charges: [restored-twice-charged-twice](restored-twice-charged-twice.md).

**Tests.** In `stories/repeated_effects.rs`: `an_export_of_a_restored_hall_does_not_sell_on_a_charge_that_was_refunded`,
`a_checkout_is_not_sold_on_a_charge_that_an_earlier_restore_refunded` and `a_checkout_that_is_repeated_after_each_of_two_restores_is_paid_for_once`.
