# A later place of `roost each` outlasts a restore

**Open.** A model tester found it, on real processes of a build of 0.6.0. 0.5.0 has only the second form.

**How to show it.** Export, finish a run of `each`, and export again. Import the later file so that it leaves an object out, delete what it brought, and import the earlier one with `--abandon-unfinished`. The same `each` now exits 0 as done, and calls nobody. So it does in a tenant that is emptied and restored in its own cluster.

**Cause.** `bring_rest` sets the file's places even if objects were left out, and never clears the tenant's others.
