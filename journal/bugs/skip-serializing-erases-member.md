# A new `skip_serializing` erases a stored member

**Open.** Found by a model tester of apps, in a `World`.

**How it shows.** The build is admitted, and each rewrite drops the member, with no `roost retire`.

**Cause.** The build still reads the member, so it does not lack it. Its description is that of `skip_serializing_if`.

**Why it stays.** This is also how an app converts a table row by row: it reads the old member and writes a new one. To hold up such writes would stop those apps, and each deploy would undo the retirement that freed them. A refusal at the deploy needs a new fact, as [narrower types](narrower-type-admitted.md) do. Neither was built.

**Test.** `known_bug_a_member_that_is_no_longer_written_is_kept_until_it_is_retired`.
