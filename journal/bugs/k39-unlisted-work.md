# Work that waits for a newer schema is not listed

Covers K39, which the manual admitted. It had only been read, and the test is the first to show it.

**How it showed.** After a rollback, a timer on an object with a higher schema was a minute late, and the object's list of failed work was empty.

**Cause.** Such an object runs nothing, and only work whose try has failed is listed.

**Fix.** When such an object's alarm rings, or its tasks change, the first eight due tasks get a record of failure where they stand (`newer_schema.rs`). No row of
the tenant's changes.

**Tried or weighed.** To try the work and let it fail would have needed no new code, but a failed timer is put off, so a call or a delete could pass it.

**Cost.** Effects are not listed, and nor is a timer that falls due after the first, until the object's tasks change or it has a new owner.

**Test.** `work_that_waits_for_a_newer_schema_is_listed` in `roost-sim`.

**Later.** The ninth task, and effects, were [listed by another fix](rollback-lists-eight-tasks.md).
