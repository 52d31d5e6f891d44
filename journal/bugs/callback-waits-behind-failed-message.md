# A failed message also holds up its receiver's callbacks

**Open.** Covers `tenant/callback-waits-behind-failed-message`, found by the model tester of tenants' code.

**How it showed.** A message from A to B was kept as failed. B then asked A something, and A ran the question. B's callback had not run after 30 s, and was not
listed. The message needed what the callback brought, so both were stuck until an operator discarded it. A `World` lets the callback through.

**Cause.** Replies share their sender's one batch under way (`tasks/mail.rs`), whose acknowledgement is withheld behind the failed message (`tasks/blocked.rs`).

**A fix.** A receiver that keeps a message should say so, and only then may replies pass. A lane of their own would always reorder, and live programs see
messages first.

**Test.** `known_bug_a_failed_message_holds_up_no_callback`. It holds if the failed message went to a third object.
