# An object with a runaway timer could not be deleted

Report: `fix-effects/runaway-timer-cannot-be-deleted`. Found by a model tester of [the fix that made a `DELETE` wait](delete-skips-due-timer.md).

- **How it showed.** A timer set itself for `turn.now()` without end. Every `DELETE` was refused, where the last release deleted the object.
- **Cause.** A `DELETE` waits for what is due, and such a timer always is.
- **Fix.** A `DELETE` goes ahead if all that is due are runaways. A timer is one if its last turn did nothing but set it again for now, with the same call, and [the object has not changed since](delete-passes-spinning-timer-with-work.md): it has no work to lose.
  It is also one after a chain of a million turns, each of which set the next for now. Each chain is counted by itself, so an honest one beside a runaway is still waited for.
- **Why a limit.** For its first N turns a runaway that writes is the same as an honest chain of N + 1, so no rule can pass every runaway and spare every honest chain. A runaway reached the limit in 12 s on a dev cluster, in which its object
  answered no call.
- **Tests.** In `roost-sim`'s `lifetimes::deletes`: `a_delete_passes_a_timer_that_only_sets_itself_but_no_other_beside_it`, `a_delete_passes_a_runaway_timer_that_writes` and
  `a_delete_passes_two_runaways_but_not_before_their_time`. They scale the limit down to 1,000.
- **Dropped.** Passing any chain after some seconds: a loaded node makes an honest chain that long. One count for the object: a runaway would condemn an honest chain that began later.
  A limit of 100,000: that is 1 to 3 s, which a `DELETE` would have waited for.
- **Cost.** A `DELETE` drops the rest of an honest chain that has passed a million turns. The count is in memory, so a new owner begins it again.
  At first only 16 chains of an object were followed, so that a waiting delete scanned few tasks in each turn. But a timer for each seat makes thousands. Now all are followed, and the scan remembers the task that stopped it, and is not made again until that has run.
  Each timer that is set for now costs one more read. That was not measured.
