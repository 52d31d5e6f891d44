# `roost failed retry --all` applied sends that had been refused

Found by a model tester, whose part was the fixes to sales. It came with [the listing of refused sends](refused-send-vanishes.md), and was in no release.

- **How it showed.** A till sent +10, -50, +100 and -50, and the first debit was refused. An operator followed the runbook for another object's exhausted effect. The refused debit applied last, and the balance fell from 60 to 10.
- **Cause.** `--all` took all that was listed, and refused sends now were.
- **Fix.** `retry --all` leaves them out in any scope, and counts them. One is retried only by its number. `discard --all` still takes them. The other retries in bulk, after a block is lifted and under a new owner, already chose by cause.
- **Rejected.** A flag to include them: whether one may apply late is a judgement about that message.
- **Cost.** One command for each refused send that is wanted.
- **A race,** found by reasoning. The command chooses from a list, so a message that was refused just before its retry arrived ran once more. Retries in bulk now send `RetryUnlessRefused`, which the owner checks.
  That needs wire 7, before which no refused send is kept. `a_retry_in_bulk_leaves_a_send_that_was_refused_after_it_was_listed` failed without the check.
- **Test.** `a_refused_send_is_retried_only_by_its_number`, on real processes. It failed without the fix.
