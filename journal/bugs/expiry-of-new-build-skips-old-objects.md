# A deploy that adds or shortens `expire_after` leaves existing objects alone

**Open.** Covers `tenant/expiry-of-new-build-skips-old-objects`, found by the model tester of tenants' code.

**How it showed.** Objects that were written under a build with no expiry, or with a day, were still read 40 s after a deploy that gave them 3 s.

**Cause.** Only `save` sets an object's alarm, and expiry is looked at only once that has rung.

**Elsewhere, by reading.** `World` fixes the time at the write, so it still expires an object after a deploy has lengthened or removed the span.

**A fix.** Check expiry on use, and sweep when a class's span changes. Sweep only once all nodes have the build.

**Test.** `known_bug_a_new_expiry_applies_to_objects_that_exist`. It holds if the first build has the expiry too.
