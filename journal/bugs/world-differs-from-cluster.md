# A `World` disagreed with a cluster on expiry, presence and deletes

Found by a model tester of apps, who ran four stories in both, and in 0.3.0 too.

| In a `World` | Cause | Now |
|---|---|---|
| A TypeScript deploy that shortened `expireAfter` deleted idle objects | It had only Rust's rule | An object keeps its longest span since its last write |
| A room with a visitor expired | No gateway renewed the visit | It does not expire while it has one |
| After a delete, nobody was present | No gateway entered them again | They enter after 2 s, and every 5 s if refused |
| A `DELETE` or an expiry left the version | Only turns raised it | It rises |

By reading, the tester also saw that a call could have an invalid id. That is now refused.

**Left.** A cluster's renewals are writes, and raise the version every 2 s. A `World` makes none, so that a test can still advance by a year at once.

**Tests.** Four at the end of `live` in the SDK, which failed without the fix. `a_shorter_span_waits_for_the_next_write_only_in_a_deployed_app` needs the new constructor, so it was not seen to fail.
