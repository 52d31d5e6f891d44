# Giving up one tenant's import gave up every tenant's

A model tester found it, on real processes.

**How it showed.** After `resume --tenant north --accept unfinished-import`, `south` opened with no doubt. Its hall never answered, and every export failed.

**Cause.** The ledger ends an import for its whole file. And nothing removed the objects that waited for their last page.

**Options.** To end them would keep more. But `resume` has no file, so it cannot tell a whole object from half of a large one.

**Fix.** A tenant stays unfinished whatever becomes of the file, and a later run goes on with the tenants that are still shut. Accepting the doubt deletes and names the tenant's waiting objects. See [the design](../whole-or-shut.md).

**Cost.** The work of those objects is lost, as the doubt says.

**Test.** `giving_up_one_tenants_import_leaves_anothers_to_be_finished`.
