# An object expired while its client could not reach it

Found by a model, by reading, as [refused writes](refused-writes-let-object-expire.md) were fixed.

- **How it showed.** In stories, an object with 12 s left was gone after its shard had stopped for 100 s, and after a restore that took as long.
- **Cause.** Only a write that reached the owner put an expiry off.
- **Fix, options and cost.** [Such time does not count](../expiry-and-outages.md).
- **Tests.** `interruptions::outages`. The stories that expected an outage or a restore to count now expect the rest of the span, and no more.
