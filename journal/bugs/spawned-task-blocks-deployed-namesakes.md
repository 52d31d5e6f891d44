# A crash in a spawned task blocked tenants' deployed handlers of the same name

**Found by** a model's [search for what tenants share](tenants-share-names.md), and shown by a unit test.

**Cause.** Such a crash names no tenant, since all tenants run the same compiled-in code. Its block matched by name alone.

**Fix.** Work says whether it is deployed, and such a block spares that. It therefore no longer hides an operator's narrower block, which must still hold.

**Cost.** `roost status` can list a block within such a one.

**Test.** `a_spawned_tasks_crash_blocks_no_deployed_namesake_though_an_operator_still_can`.

## They shared runtimes too

By reading, a compiled-in handler's task that blocked held up its deployed namesakes. And a tenant who deployed 64 routes took all the runtimes, so a crash in a compiled-in route's task ended the node.
The two kinds now have runtimes apart: 56 for compiled-in handlers, and 8 for deployed ones, whose others share one. That one's thread then carries all their fetches, which was not timed.

**Test.** `deployed_handlers_neither_use_up_nor_share_the_runtimes_of_compiled_in_ones`.
