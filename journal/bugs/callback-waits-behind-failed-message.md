# A failed message also held up its receiver's callbacks

Report: `tenant/callback-waits-behind-failed-message`. Found by the model tester of tenants' code.

- **How it showed.** A message from A to B was kept as failed. B then asked A something, and A ran the question. B's callback had not run after 30 s, and was not listed.
  The message needed what the callback brought, so both were stuck until an operator discarded it.
- **Cause.** Replies share their sender's one batch under way, whose acknowledgement is withheld behind the failed message.
- **Fix.** The receiver tells the sender that its batch is held up. The sender then searches what waits, a page at a time, and sends just the replies (`tasks/passing.rs`). Each page has an answer of its own,
  and the next batch waits for that, so replies keep their order and no message passes one. An export folds a page in transit back into its sender, like a batch.
- **Tests.** In `roost-sim`, `a_failed_message_holds_up_no_callback`, and `replies_pass_many_waiting_messages_which_then_run_once_and_in_order`, which discards the message while pages are under way.
- **Dropped.** A lane for all replies: it would always reorder, and live programs see messages first. Acknowledging the batch and keeping later ones at the receiver: nothing would hold the sender back.
  A second kind of acknowledgement for the same lane: it can cross the real one when an object moves, and leave two batches under way, or none for ever.
- **Cost.** Three new kinds of mail, so the fix waits for `finish-upgrade`. A message that was kept before then frees its replies at its next try, within ten minutes.
  Each try of a failed message sends one record, and each reply that waits reads one more row. Not measured.
