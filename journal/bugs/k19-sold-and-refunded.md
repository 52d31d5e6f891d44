# After a restore, an order is both refunded and sold

**Open.** Covers K19 and `edge-leads/k19-sold-and-refunded`, shown by the model tester who followed up leads at the edge.

**How it showed.** An export had an order at `paying`. The old cluster heard no answer in time, and refunded. The file was imported within the lock's two
minutes, and the charge ran again under its key. The payment server replayed its first approval, and the seat was sold with nothing paid, in 3 runs of 3.

**Cause.** `Checkout::on_charged` sells on any approval. Only `give_up` looks for a restore. The manual asks the payment server to decline a refunded reference
even under a repeated key, which real ones do not, and the tests' usual servers follow the manual.

**A fix.** A restored order should refund, and never sell on a replayed approval. An unanswered charge should be settled under its key before its refund. An
order cut at `reserving` is probably open to this for as long as its hold lasts. Then all the tests' servers can replay first answers.

**Test.** `known_bug_a_restored_order_is_not_sold_on_a_charge_that_was_refunded`, against the simulator's `ReplayingBank`. It holds if the old cluster hears the
approval.
