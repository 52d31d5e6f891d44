# An import succeeded without a tenant's app, and a dry run passed what the real run refused

Found by a model tester of the backup tools.

**How it showed.** An export was imported before `roost tenant set`. The dry run and the import exited 0. The objects were in, but the release and its shapes were not, and a later release that misread them was admitted.

**Cause.** Restoring the apps passed over an unknown tenant, and trusted the check of compiled-in classes to have refused it. That check leaves deployed classes out, and passes any unknown tenant too.
The dry run was a second, shorter list of checks: it loaded no release, and looked at no record, id or place.

**Fix.**

- Every tenant with an object or an app in the file must exist, also those of a `--fill-from` file.
- Every app is tried on a copy of the configuration before any is deployed, in a dry run and a real one alike.
- A file whose objects are all in still brings any app that is missing. That mends a cluster which 0.3.0 left so.
- A dry run sends each record to its owner as a later page of a run that never began. The owner makes all its usual checks, and then refuses the page as lapsed. So there is no second list.
- A place cannot be tried without taking it. The dry run calls the owners' own function for it, over a tally of each shard's confinements.

**Rejected.** Adding the tenant: an export has no quotas or keys, so it would get ones that nobody chose.

**Cost.** A dry run now sends the whole file, and uploads the files of each release, as a refused deploy does. Not measured. It cannot foresee a site that goes down.

**Tests.** `an_import_and_its_dry_run_fail_until_every_app_can_be_deployed` and `a_dry_run_names_just_the_objects_that_the_real_run_leaves_out`.
