# An import shut a live tenant whose objects all had schedules

A model tester found it, on real processes.

**How it showed.** Its sales got 503 after the restore of another tenant, from a file that only named it.

**Cause.** An object with a schedule never counted as use, even with data.

**Fix.** It counts if the file has no object of that tenant. A file of one class raises `scheduled-objects`, since nobody can tell who wrote the data.

**Cost.** Such a tenant runs no `after_restore` for that file, and the import says so.

**Test.** `a_tenant_whose_data_is_all_beside_schedules_is_not_shut_unasked`.
