# A second file wiped what `resume` must name

A model tester found it, on real processes.

**How it showed.** A tenant opened without its private host and its backup.

**Cause.** Each file replaced the tenant's needs, even if it only named the tenant.

**Fix.** The needs of all files that have come in whole since the shutting are merged.

**Cost.** `resume` may ask for what only the other cluster's unused tenant had.

**Test.** `resume_asks_for_a_key_with_its_terms_even_after_a_file_that_had_none`.
