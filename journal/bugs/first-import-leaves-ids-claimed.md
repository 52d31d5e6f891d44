# An import that nobody killed left deleted ids unavailable

Found by a fourth model tester of the restore fixes. It came with [the fix for reruns](rerun-frees-ids-under-mail.md), whose journal had it as a cost.

**How it showed.** Before `finish-upgrade`, one hall was restored into a live cluster with `--start`. Another, deleted on purpose, then answered 503, and every export failed.
It took a node on d031bd6, or a second run.

**Cause.** A run kept its claims if an object with work was there already, and the ledger did not show that the last run had ended. Before `finish-upgrade` the ledger shows nothing,
and beside d031bd6 every live object looks as if an earlier run had brought it.

**Fix.** Mail can have waited only for an id that was claimed when the run came. So if the ledger may lack a run of the file, the command asks whether each id is claimed before it claims it.
If none is, freeing them leaves them as they were. An owner on d031bd6 does not say, but its inspection shows data in an object that does not exist. Any doubt keeps the claims.

**Rejected.** Taking a live id for no sign of an earlier run would bring the loss back whenever a node runs d031bd6. The import's own answer could say that it took a claim over,
but d031bd6's owners and gateways would not. The command cannot use `/v1/admin/objects`, which reaches only its token's tenant, so nodes have a new `/v1/admin/claims`.

**What stays.** Claims are still kept, and named, if no node runs this release, or if an id whose owner runs d031bd6 is absent, and the file has it with work and either a pin, a confinement or no data.

**Cost.** For a file of format 1 or 2, one inspection of each object that has work or is large. Not measured.

**Tests.** `and_ids_that_it_left_free_stay_free`, and for the opposite `a_run_that_the_ledger_lacks_is_known_by_its_claims`. Only the tester's script has an owner on d031bd6.

The next model tester showed what is left, as `first-import-still-claims-ids`: one pinned record with an owner on d031bd6, or no upgraded node, leaves *every* held-back id claimed, since the doubt is one flag for the whole file.
