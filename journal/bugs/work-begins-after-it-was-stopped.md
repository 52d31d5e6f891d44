# Work began after it had been stopped

**Found by** model testers of purchases, of releases and of metros, as `effect-starts-after-it-has-failed`, `block-misses-work-behind-quota`, `quota-backlog-outlives-rollback-and-block` and `block-of-on-leave-does-nothing`.

**How it showed.** Work that waited for its tenant's CPU quota ran after `roost block`, and with a release that had been rolled back. One effect began 25 s after a new owner had told its callback that it had failed, and the bank paid.

**Cause.** Blocks and the release were looked at as work arrived. The quota and the threads for slow methods each added a wait after that. An effect's run had no deadline at all.

**Fix.**

- Every turn begins in `turn_start.rs`. That checks blocks, also of the method that a step of presence will call, and gives back a turn that has waited through a deploy.
- An effect is checked after its last wait, and only then picks its release. It begins only if its whole timeout fits before the time at which any owner may run it again. Otherwise the node says so, and the owner logs another run at once, which spends no attempt.
  The room is 250 ms at first, and doubles with each run that gives no result. So a slow disk or a long queue cannot starve it.
- A route is checked for blocks and for its quota once more as it gets its thread.

**Ideas that we dropped.**

| Idea | Why not |
|---|---|
| Ask whether the node still owns the object | It can lose the object a moment later. The deadline holds whoever owns it |
| Drop a run that has waited 10 s, as the report suggested | One that begins after 9.9 s is still running when the next has failed for good |
| Drop it silently | The next run could be 15 minutes away. |

**A fix that failed.** 0.3.0 would take the news for a failure, so until `finish-upgrade` I did drop such runs silently, thinking them rare. A model tester of the fix timed 80 effects under a quota at 25 s, where 0.3.0 took 4.
Until then a late run now begins, as it does in 0.3.0. `until_the_upgrade_is_finished_an_effect_that_is_late_begins_with_no_further_run` shows that.

**A wrong guess in the test.** To see that a message was waiting, I waited for its sender to have no work. That comes only once the message has run, so the test failed with the fix too. It now uses a callback.

**What is left.** A run that is under way is not stopped, by a block or by `roost failed discard`. One that is discarded while it waits can still begin, within that room. Both are by reading.

**Cost.** One atomic load for each turn. An effect that waits for longer than its room costs two more small log entries.

**Tests.** `stopped_work` in `roost-sandbox`. The route's second check has none of its own.
