# An object with a runaway timer could not be deleted

Report: `fix-effects/runaway-timer-cannot-be-deleted`. Found by a model tester of [the fix that made a `DELETE` wait](delete-skips-due-timer.md).

- **How it showed.** A timer set itself for `turn.now()` without end. Every `DELETE` was refused, where the last release deleted the object.
- **Cause.** A `DELETE` waits for what is due, and such a timer always is.
- **Fix, in part.** A `DELETE` passes a timer whose last turn did nothing but set it again for now, with the same call, if no other task is due. Such a timer waits for a call
  that it shuts out, or for a time that has not come, so no work that is due is lost.
- **Test.** `a_delete_passes_a_timer_that_only_sets_itself_but_no_other_beside_it` in `roost-sim`'s `lifetimes::deletes`.
- **Dropped.** Passing any chain after some seconds. A loaded node makes an honest chain that long, and the `DELETE` would drop its result.
- **Still open.** A runaway that writes, sends or changes its arguments looks like an honest chain, and so do two runaways in one object. Those take a deploy:
  `known_bug_a_runaway_timer_that_writes_shuts_out_a_delete`.
- **Cost.** One task id in each object that is in memory, and a comparison for each timer's turn. That was not measured.
