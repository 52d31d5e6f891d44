# A crash in a spawned task blocked tenants' deployed handlers of the same name

**Found by** a model's [search for what tenants share](tenants-share-names.md), and shown by a unit test.

**Cause.** Such a crash names no tenant, since all tenants run the same compiled-in code. Its block matched by name alone.

**Fix.** Work says whether it is deployed, and such a block spares that. It therefore no longer hides an operator's narrower block, which must still hold.

**Cost.** `roost status` can list a block within such a one.

**Test.** `a_spawned_tasks_crash_blocks_no_deployed_namesake_though_an_operator_still_can`.
