# An app that was imported into a tenant in use never ran its schedules

A model tester found it, on real processes.

**How it showed.** A file with an app and no object went into a tenant that stayed open. A schedule of every 2 s had no call in 40 s.

**Cause.** The early deploy set a flag that held schedules back, and only the shutting of that tenant cleared it.

**Fix.** No deploy comes early, so the flag is deleted. See [the design](../whole-or-shut.md).

**Cost.** None.

**Test.** `an_app_that_comes_into_a_tenant_in_use_runs_its_schedule`.
