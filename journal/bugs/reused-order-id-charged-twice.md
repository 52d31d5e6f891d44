# An order whose id was used again after the export is charged twice

**Open** only for a fourth payment under one id *for the same seats*, where no fix is possible. The model tester of the restore fixes found it, on real processes of 9046093. d031bd6 charges twice too.

**How it showed.** After the export a card was declined, the shop deleted the checkout, and the id was started again with a good card. That request was sent again after
the restore: 1 seat sold, and 2 charges stood. It held without the declined try.

**Cause.** A reference has the number of payments that came before it. The restored hall refunded only the one for its own count, 0, and the old one had paid under 1.

**Fix.** It refunds the next three. None of those can be a sale that the file knows of. At first the count was of all the id's payments, so a shop that gave a buyer one id passed three
with ordinary purchases. It is now of the id and the seats together. A seat sells once, so only failed tries add up.

**Why the rest cannot be fixed.** Let the old cluster charge and refund the order `n` times, and then sell it.

1. The payment server declines a reference that has been refunded, so those `n + 1` payments have different references.
2. The file and the repeated request are the same for every `n`, and a refund is answered with 200 whatever it found. So the restored cluster sends the same refunds for every `n`.
3. It sends finitely many before it pays, so for some `n` the standing charge is not among them.

| Way round it | Why not |
|---|---|
| Refuse an id's fourth try | It fails a good order in plain use, with no restore at all. |
| Do not count a declined try | It would help only those. And a reference that was declined for having been refunded, as by a rehearsed restore, would be declined for ever. |
| Name by the card too | A token is often good for one use, so a buyer who orders again has another. |
| A higher bound | Each step adds up to three requests to every order in a restored hall. |

**Cost.** Each order in a restored hall makes three refund requests for each restore, nine at most, one after another, before it pays. The hall keeps a row for each id and set of seats. Not measured.

**Tests.** In `stories/repeated_effects.rs`: `a_repeated_checkout_is_paid_for_once_though_its_id_was_used_again_after_the_export`,
`a_repeated_checkout_is_paid_for_once_however_many_other_seats_its_id_has_bought` and `a_repeated_checkout_is_paid_for_once_however_often_its_id_was_used`, which [audits](../payment-audits.md) have since made true of a payment server that can list its charges.
