# Late copies of three orders were carried out again

Found by a model, by reading, beside [the old secret](paused-node-brings-back-a-secret.md).

**How it showed.** A node pauses with a request, and the command succeeds through another. The copy then retries a refused send a second time, pins an object that has been moved since, or retires a property that a later deploy has brought back.

**Cause.** The node dropped the request's key from orders on failed work and from a put-back's placement. A retirement of a deployed app's part named no earlier change, so no copy could be told from a new order.

**Fix.** The first two go to their object with the key and the stamp, and a put-back keeps one key for all its tries. `roost retire` names the app's last change in a query. The same retirement after that change is a repeat. An import's shapes go by that rule too.

**Options.** A nonce in the change needs a new format. To refuse a retirement after any other change would fail its own retry.

**Cost.** One idempotency record for each order, for 15 minutes. A node or a command of 0.5.0 behaves as before.

**Tests.** `late_orders.rs` in the sandbox's tests.
