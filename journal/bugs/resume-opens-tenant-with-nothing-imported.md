# `roost resume` opened a tenant of which nothing was imported

A model tester found it, on real processes.

**How it showed.** With three of ten nodes down, the dry run passed, and the import failed after shutting the tenant. `resume` then opened it empty, and a sold register could be sold again.

**Cause.** `resume` looked only for an import that had begun and not ended. The count of absent nodes came after the shutting, which a dry run skips.

**Fix.** A shut tenant is whole only once an import into it has ended since. Nodes are counted with the other checks, and `resume` fails in a cluster that has had no import. See [the design](../whole-or-shut.md).

**Cost.** If the command of 0.5.0 has shut a tenant that had no object, run the import again before `resume`.

**Test.** `no_tenant_is_resumed_of_which_nothing_was_imported`.
