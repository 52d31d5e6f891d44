# A late gateway gives a final 401 to a key that was added again

**Open.** A model tester found it, on real processes of 0.5.0 and of a build of 0.6.0.

**How to show it.** Remove a tenant's key. Pause one gateway, add the key again under the same id, and send that gateway good tokens as it wakes. 24 of 30 got 401 `bad_token`, which is not retryable. With a new id none did.

**Cause.** `look_for_key` does not catch up with the ledger if `Label::is_for` is true, and that holds for any key or set that was ever removed.
