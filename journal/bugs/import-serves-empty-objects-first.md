# An import served empty objects before it shut the tenant

A model tester found it, on real processes.

**How it showed.** Twenty clients kept trying a fresh cluster during `roost import`. All 20 orders, which the file had as paid, were paid again, and the import then left them out.

**Cause.** The command deployed the app, and only then shut the tenant. One step did both the checks of the app and its deploy, and the checks had to come first.

**Fix.** The checks are apart from the deploy. The command shuts, looks again for objects in use, records its beginning, and only then brings anything. Nodes refuse the early deploy that the command of 0.5.0 makes. See [the design](../whole-or-shut.md).

**Cost.** The directory is listed twice, and each release is uploaded once more.

**Test.** `no_client_is_served_before_the_end_wherever_an_import_or_a_resume_is_killed`.
