# A delete left all but 128 of an object's timers in its rows

Found twice, by model testers of purchases and of the operator's tools.

- **How it showed.** With 300 failed timers, `roost failed list` still showed 172 after the delete, and they kept the next object of that id from expiring. And an export from a backup's store had 237 of an erased object's 365 timers, with their arguments.
- **Cause.** To take bounded time, a delete removed 128 timers and only the names of the rest. Those were dropped as they came due, which could take a year.
- **Fix.** Such a delete starts a sweep, which reads 128 tasks every 2 ms and drops those with no name. The list of failed work leaves them out meanwhile.
  The sweep is a stored task, so it outlasts a failover or a move. It is a `ReviewFailed` past the last id, which 0.3.0 reads as nothing to do, so no format changed.
- **Weighed.** One report proposed to hide timers whose serial is at most the erasure's version. By the code that misses most of them, since one turn raises the version by one and the serial once for each timer.
- **Left.** Timers that a delete under 0.3.0 left behind stay on disk and in a continuous backup's store until they are due, since to find them would take a pass over every object. Exports leave them out, at the cost of one more read for each timer.
  The fix to try is one walk of each shard's alarms after the upgrade, since every such object has one. It was not built. `known_bug_timers_that_a_delete_under_0_3_0_left_go_before_they_are_due` shows it.
- **Tests.** The stories `a_delete_leaves_none_of_many_timers_listed_or_stored`, `a_new_leader_goes_on_dropping_the_timers_of_a_deleted_object` and `an_export_has_no_timer_that_a_delete_under_0_3_0_left_without_its_name`.

**Since then.** What this left open is [closed](../doubts.md).
