# After a lost answer, a put-back named a later write's version

Found by a model tester, on real processes of 0.5.0. The rule is in [interruptions](../interruptions.md). The tests are in `roost-sim`'s stories.

- **How it showed.** The command's connection broke after its commit. A client wrote, the command tried again, and it printed that write's version as the restored one.
- **Cause.** A repeat is known by its receipt, and was answered with the object's present version.
- **Fix.** The version is kept, masked, as the receipt before the run's own. So it goes wherever receipts go, even to the registrar of an id that has retired, in a form that 0.5.0 carries along.
- **Dropped.** An idempotency key: it lapses, and an export would have it. A row of its own: the record that retires an object has no room for it.
- **Cost.** Ten bytes for each put-back.
- **Test.** `a_repeat_of_the_commit_gets_the_version_that_the_commit_had`.
