# An order whose id was used again after the export is charged twice

**Open.** It is fixed for an id's first three payments after an export. The model tester of the restore fixes found it, on real processes of 9046093. d031bd6 charges twice too.

**How it showed.** After the export a card was declined, the shop deleted the checkout, and the id was started again with a good card. That request was sent again after
the restore: 1 seat sold, and 2 charges stood. It held without the declined try.

**Cause.** A reference has the number of payments that its id has had. The restored hall refunded only the one for its own count, 0, and the old one had paid under 1.

**Fix.** It refunds the next three. None of those can be a sale that the file knows of.

**What stays.** A fourth payment of one id and the same seats after the export is not refunded. Nothing tells the restored hall how many there were, so any number is a
bound. Leaving the count out would let one order's refund undo the next. Naming by the card would miss a second try with the same card.

**Cost.** Each order in a restored hall makes three refund requests for each restore, nine at most, one after another, before it pays. Not measured.

**Tests.** In `stories/repeated_effects.rs`: `a_repeated_checkout_is_paid_for_once_though_its_id_was_used_again_after_the_export` and
`known_bug_a_repeated_checkout_is_paid_for_once_however_often_its_id_was_used`.
