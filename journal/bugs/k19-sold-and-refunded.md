# After a restore, an order is both refunded and sold

Covers K19 and `edge-leads/k19-sold-and-refunded`, shown by the model tester who followed up leads at the edge.

**How it showed.** An export had an order at `paying`. The old cluster heard no answer in time, and refunded. The file was imported within the lock's two
minutes, and the charge ran again under its key. The payment server replayed its first approval, and the seat was sold with nothing paid, in 3 runs of 3.

**Cause.** `Checkout::on_charged` sold on any approval. The manual asked the payment server to decline a refunded reference even under a repeated key, which real
ones do not, and the tests' servers followed the manual.

**Fix.** An order that comes from a backup starts no charge and sells on no approval. It refunds each reference that the old cluster may have used, that of
d031bd6 included. One whose approval was acted on before the export still sells, since its lock lapses at the same time in both clusters. The payment servers of
the simulator, the cluster tests and the audit now replay first answers.

**Not done.** The review would also settle an unanswered charge under its key before its refund. That keeps the card for as long as the server is down, and no
restore needs it. So the server must still decline a *new* charge of a refunded reference, which a slow charge can be.

**A wrong guess.** An order that was cut at `reserving` seemed free to go on under a new reference. A second restore of the same file would then replay that one.

**Cost.** Orders that were under way at the export are refunded, where most used to sell, and their buyers must order again. No restored order now charges
anew, so the random restore stories could no longer find the planted `ForgottenLineage`. They now also have a timer that charges.

**Test.** `a_restored_order_is_not_sold_on_a_charge_that_was_refunded`, and `each_order_in_a_cut_ends_in_one_sale_or_one_refund` against the replaying server.
