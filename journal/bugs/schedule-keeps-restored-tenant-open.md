# A schedule's object kept a restored tenant open, or kept the file out

A model tester found it, on real processes.

**How it showed.** The operator deployed an app with a yearly schedule, and imported two files of one class. Between them a wallet of 500 read 0, and `afterRestore` never ran. A whole file was refused, so the steps for a lost metro failed.

**Cause.** A deploy makes the object of each schedule, and that counted as use of the tenant.

**Options.** To ignore only objects that never rang would fail for a schedule of every minute, and the operator cannot delete one faster than nodes make it. To delete any such object unasked would lose a live app whose one object has a schedule.

**Fix.** An object with a schedule shows no use. Once the tenant is shut, the import deletes it if it holds nothing else, or if the file covers it and the operator accepts that. Owners take no call in Roost's own name while a tenant is shut, so no late node makes it again. See [the design](../whole-or-shut.md).

**Cost.** A file of one class shuts a live tenant whose only objects have schedules.

**Test.** `files_of_one_class_shut_a_tenant_whose_only_object_is_a_schedules`, `a_whole_file_replaces_what_a_schedule_has_written_once_the_operator_accepts_that` and `a_call_in_roosts_own_name_makes_no_object_in_a_shut_tenant`.
