# A 1% trial stopped an unrelated route for everyone

Found by the model tester of releases.

**How it showed.** A trial added `email` to one class's rows. A sign-up route that had always declared `body: t.object({ email })` then answered 503 `old_build` to all, even after the rollback.

**Cause.** Members that a build lacks are found by name. A Rust type excuses one by failing when it is spoilt. The sandbox read bodies and results as `Json`, which never fails.

**Fix.** The search follows the declared type's shape. A member that the type lists is excused, and one that it would drop stops the request as before.
One in a part that may be any JSON stops only the writes that could carry it: see [the guard](route-json-erases-member.md).

**Not done.** Spoiling members for the declared type too would have been less code. But each proof reads the whole value, and they stop at 4 MiB, so a list of 1,000 fans would still have waited.

**Test.** "a member that a route lacks stops none that has its own of that name", and the same for an argument. Both fail on 0.3.0.
