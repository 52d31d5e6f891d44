# After a rollback, `roost failed` listed eight of an object's tasks, and no effect

It was a known issue. A model that sorted those counted it as a wrong answer to the operator.

- **How it showed.** 200 timers came due on an object with a newer schema, and eight were listed.
- **Cause.** Such work is never tried, so it was listed when the object's alarm rang, and only the first eight to bound that step. The alarm stays at the first task, so what came due later was not listed either. Effects were passed over.
- **Fix.** That ring now begins a listing, which the leader keeps in memory. It takes 32 tasks a step as background work, and wakes again when the next is due. A new leader rings the alarm again, so nothing more is stored.
- **Weighed.** To work the list out when it is asked for would read the whole queue for each page, since pages go by id and tasks by time. The counts and the alert would stay wrong too.
- **Cost.** One record for each task that waits, and an entry in memory for each such object that has more to come.
- **Tests.** The stories `all_work_that_waits_for_a_newer_schema_is_listed_as_it_comes_due` and `so_is_an_effect`.
