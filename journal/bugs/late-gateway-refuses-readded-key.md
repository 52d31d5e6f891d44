# A late gateway gives a final 401 to a key that was added again

A model tester found it, on real processes of 0.5.0 and of a build of 0.6.0.

**How to show it.** Remove a tenant's key. Pause one gateway, add the key again under the same id, and send that gateway good tokens as it wakes. 24 of 30 got 401 `bad_token`, which is not retryable. With a new id none did.

**Cause.** `look_for_key` does not catch up with the ledger if `Label::is_for` is true, and that holds for any key or set that was ever removed.

**Fix.** A node reads the ledger before any `bad_token` of a JWT. To leave out only removed keys would not do: a node that misses both the removal and the addition knows the id, with the wrong key.

**Cost.** Such a refusal takes up to 200 ms more, and is a 503 while the ledger is out of reach. Good and expired tokens wait for nothing.

**Test.** `a_node_that_may_have_missed_a_new_key_takes_no_jwt_for_a_visitors`.
