# A removed tenant's objects could not be exported, erased or blocked

This was a known issue.

**Cause.** To catch misspelt names, those commands took only present tenants. But a tenant's objects and timers outlast it.

**Fix.** They also take a tenant that has been removed, and so do `get`, `failed` and the listing of objects.

**Test.** `a_removed_tenant_can_be_named_in_commands_on_its_objects`.
