# Another tenant's deploys made an export of one tenant fail

Found by a model tester of the fixes to imports and the backup. It was a new bug of [cutting again after a deploy](export-has-release-from-before-its-cut.md), and was never released.

**How it showed.** One node was silent, and a tenant deployed every 3.5 s. `export --tenant` for another gave up after 23 s.

**Cause.** A change of any app made it cut again, and the silent node made each try last 3 s.

**First fix.** An export of one tenant compared only that tenant's app. It still failed if an app that it held changed within each try.

**Fix.** The file takes the configuration that is read just after the cut, and a deploy spoils no cut. That is a state which the cluster could have been in: the cut, and then the deploy with no write between.
We had rejected this, since the file may then have a bad release from just after its cut. But a continuous backup has the same limit, and a nightly export that fails is worse.
It still cuts again if an app has taken a compiled-in class's name meanwhile, since the objects could be of either class.

**Cost.** The file's release can be some seconds later than its data.

**Test.** `an_export_ends_though_its_app_never_stops_changing`.

**Since then.** What this left open is [closed](../doubts.md).
