# An object expired while its client kept writing

Found by a model tester, on real processes of 0.5.0. The rule is in [interruptions](../interruptions.md). The tests are in `roost-sim`'s stories.

- **How it showed.** A basket with a span of 20 s was written twice a second. A deploy's migration threw, so the writes got 500, and after 20 s they got 200 on an empty basket. A correct migration that outlasted the span did the same.
- **Cause.** Only a turn that changed something put an expiry off. Blocks, old builds and full disks had the same effect.
- **Fix.** The first write that the owner turns away is noted in the tail of the last write's row. If that came before the expiry, the object then gets a whole span more. While its class's migration is known to fail, it stays owed one.
- **Dropped.** Renewing at each refusal: a log entry for each, and a client that backs off still loses. Adding only the time since the refusal: that may be shorter than the client's period. Never expiring an unmigrated object: one that nobody calls again would stay for good.
- **Cost.** One log entry for each span in which an object refuses writes, and a byte in the row. An object may last a span longer than the refused write would have made it.
- **Left.** [Outages and a shut tenant](outage-lets-object-expire.md) came later. An owner does not know when a block ends, so a client that stops trying has one span.
- **Tests.** The last four in `interruptions::deadlines`.
