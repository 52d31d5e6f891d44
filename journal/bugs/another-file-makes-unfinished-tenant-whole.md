# Another file made a half-imported tenant count as whole

A model tester found it, on real processes.

**How it showed.** `resume` opened a tenant with 4,412 of 6,000 objects.

**Cause.** A later file took an unfinished one's place, though the checks had looked only at the ledger and at the later file's classes.

**Fix.** Taking its place in any tenant needs `--abandon-unfinished`, and nothing may be left there of what it covers.

**Cost.** More must be deleted first.

**Test.** `an_abandoned_file_leaves_no_object_and_no_place_and_cannot_come_back`.
