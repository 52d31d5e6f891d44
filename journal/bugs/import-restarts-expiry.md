# An import starts an object's expiry anew

**Open.** It was a lead, which a model tester of the operator's tools showed in this round as `import-restarts-expiry`.

**How it showed.** An object with `expire_after` of 8 s was imported 12 s after its last write, and still read as live 4 s later.

**Cause.** An import raises the object's clock to the present, and expiry counts from that clock. `tenant/expiry-put-off-by-non-writes` has the same cause: one time does two jobs.

**What a fix needs.** The time of the last write, stored and exported apart from the clock.

**Test.** `known_bug_an_import_does_not_start_an_objects_expiry_anew`. Its control is the tester's, on real processes.
