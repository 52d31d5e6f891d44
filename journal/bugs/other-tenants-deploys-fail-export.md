# Another tenant's deploys made an export of one tenant fail

Found by a model tester of the fixes to imports and the backup. It was a new bug of [cutting again after a deploy](export-has-release-from-before-its-cut.md), and was never released.

**How it showed.** One node was silent, and a tenant deployed every 3.5 s. `export --tenant` for another gave up after 23 s.

**Cause.** A change of any app made it cut again, and the silent node made each try last 3 s.

**Fix.** An export of one tenant compares only that tenant's app. A whole export also reads the configuration again just before it cuts, so the wait for the silent node no longer counts.

**What stays.** An export still fails if an app that it holds changes during the cut itself in each of its tries, or at any time in each try of a partial one. That is better than a file whose release cannot read its data.

**Test.** None in the repository, since it would race deploys against real time. Only the tester's script shows it.
