# A restore forgot the outages that an object had slept through

Found by a model tester, on real processes.

- **How it showed.** Carts with a span of 60 s slept through an outage of 35 s. In a restored cluster they expired that much early.
- **Cause.** An object is [credited when it is next used](../expiry-and-outages.md), from a record that its shard keeps and no export has.
- **Fix.** An export, live or from a backup, adds what the object is owed to the row of its last write. The file's format is the same.
- **Dropped.** Crediting every object after each outage: a write for each, just as the shard is busiest.
- **Left.** The time for which a tenant has been shut, if it is exported while still shut. An object that is read from a backup alone, for a put-back or its history, is not credited either.
- **Test.** `an_object_that_has_slept_through_an_outage_gains_by_it_after_a_restore`.
