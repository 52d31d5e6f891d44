# A node that was paused brought back an old secret

Found by a model tester.

**How it showed.** Behind nginx, a node paused as `roost secret set` reached it. The command went on through another node, and a second command replaced the secret. The node woke, and stored the first value over the second.

**Cause.** The client keys every admin `PUT`, but the node dropped the key, and wrote the secret without one.

**Fix.** The request's key and stamp go with the write (`Once`), so the secrets' object knows a late copy as any object does. The backup's keys are stored the same way.

**Options.** A counter in the request would need a new format, and a read before each write.

**Cost.** One idempotency record for each change of a secret.

**Elsewhere.** [Three more orders](late-orders-are-carried-out-again.md) had the same mistake.

**Test.** `a_late_copy_of_a_request_does_not_bring_a_removed_secret_back`.
