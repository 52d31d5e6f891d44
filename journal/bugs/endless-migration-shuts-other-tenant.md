# An endless migration shut another tenant's objects

Found by a model tester, on real processes of 0.5.0.

- **How it showed.** A migration renumbered ten rows while it walked them. Four such objects took their shard's four places for good, and another tenant's correct migration never began.
- **Cause.** Only each step had a limit, and all tenants shared one queue.
- **Fix.** Each tenant has a queue, and may always run one. A migration has 31,250 steps, four more for each row of its object and one for each 64 bytes. The rows are counted only once the free steps are used up.
- **Dropped.** A limit on time: it would fail a correct migration on a busy node or under a quota.
- **Cost.** A shard may run one more migration for each tenant. One that is quadratic in thousands of rows now fails, and must be mended.
- **Tests.** `one_that_never_ends_is_failed_and_one_that_fits_its_object_is_not`, and `a_tenant_that_runs_no_migration_waits_for_no_other`.
