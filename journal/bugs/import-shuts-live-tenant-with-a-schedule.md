# An import shuts a live tenant whose objects all have schedules

**Open.** A model tester found it, on real processes of a build of 0.6.0. 0.5.0 does not have it.

**How to show it.** Make sales in `default`, in one object that has a schedule. Import a whole export of another tenant, which names `default` but has none of its objects. The import exits 0, and the live sales get 503 `restored`. Only `resume` ends that, and it runs `afterRestore` with the other cluster's `since`.

**Cause.** `Occupancy::of` counts scheduled objects apart, and `shutting::choose` asks only `in_use()`. The doubt `scheduled-objects` covers only the file's own objects.
