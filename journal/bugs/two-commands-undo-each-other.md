# Of two commands at once, one undid the other

Found by a model tester.

**How it showed.** Two `roost tenant set` ran at once, each for another quota. Both exited 0, and one quota was not set. In the same way a `backup start` that only renewed keys put back a shorter `--keep`.

**Cause.** A command builds a whole quota or plan from the configuration that it has read. If the ledger had moved on, `Remote::propose` sent the same change again, after comparing only sites, nodes and authorities.

**Fix.** Each kind of change names what it is built from (`outdated.rs`), in a match that a new kind must join. `propose` refuses a change that a newer one on the same subject has outdated: a tenant, its sign-in services, its restore, or the backup. `tenant set` then builds its change anew. The others fail and say to run them again, since they have checked or asked things on the way.

**Options.** To refuse after any newer change would fail commands whenever a node records its round trips. Changes that carry only what was named need a new format, and do not cover a command's checks.

**Cost.** Of two `backup start` at once, or two `key add` for one tenant, one may fail.

**Test.** `two_commands_that_set_a_quota_each_at_once_both_count`.
