# A removed tenant's app blocked an import

Found by a model tester of the fixes to imports and the backup. It came with [the check that every app's tenant exists](import-skips-app-of-unknown-tenant.md).

**How it showed.** A tenant with an app and no object had been removed. Nothing could be imported until it was added again, and its release was then deployed.

**Cause.** The configuration keeps a removed tenant's app, and an export did not say that its tenant was gone.

**Fix.** The export marks such an app. An import passes over it unless the file has objects of that tenant, which need its shapes.

**What stays.** A file of 0.3.0 has no mark, so it still needs `roost tenant set`, as the refusal says. Nothing in it tells a removed tenant from one whose app has no objects yet, and passing over those was the earlier bug.

**Test.** `the_app_of_a_removed_tenant_with_no_objects_is_not_imported`.
