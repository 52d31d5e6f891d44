# A message ran while a timer of its object was due

Report: `core2/message-passes-due-timer`. Found by a model tester of the core. d031bd6 has it too.

- **How it showed.** With no fault, every time. A sender sent `open` and then `use`, and `open` set the timer `close` for `turn.now()`. The cluster ran `open, use, close`.
  A job of 30 steps of 8 ms set its timer for `turn.now()` in each, as the manual advises, and a message that came meanwhile ran after step 3. Calls over HTTP ran after `close` and
  after step 29, and `World` gave `open, close, use`. So a message could be answered from a half-done state, and an app's tests could not show it.
- **Cause.** Messages, callbacks and timers share one queue, ordered by due time and serial. A message is due when it arrives, which is no later than the `turn.now()` of any turn after that,
  and the first in the queue always ran. So a message in a backlog also passed a timer that fell due after it came, such as a hold's end.
- **Fix.** When a message or callback is first, due timers run before it (`tasks/next.rs`). An index in memory remembers how far the queue has been searched, so each task is read once more at most.
  Nothing stored changes, so it does not wait for `finish-upgrade`. Effects that the timers record start at once.
- **Messages are not shut out.** They pass a runaway, by the rule that [a `DELETE` does](runaway-timer-cannot-be-deleted.md). The first in line passes timers that were set for later while it waited, since a tick
  that takes longer than its period is always due. Whatever the number of chains, it waits for a million timers set for now at most. A runaway that set itself for a time in the past was first in the queue for good, also before this fix, and is now set for now.
- **`World`** hung on a timer that only set itself until a message stopped it, and tried a failed message again before a timer of the same time. It now does as a cluster does.
- **Tests.** `lifetimes::order` in `roost-sim`: the three `a_message_waits_for_...`, `a_callback_waits_for_every_step_of_a_job`, `a_message_passes_a_timer_that_only_sets_itself`,
  `a_timer_that_only_set_itself_does_the_work_of_one_message_before_the_next` and `no_endless_timers_shut_out_a_message`. No test covers the order of `World`'s retries.
- **Dropped.** Putting a timer that is set for now at the head of the queue: it misses timers that fall due later, and falsifies their times. A second queue on disk: a new format, which would wait for `finish-upgrade`.
  Searching the timers by name for each message: an object may have any number. Letting every due timer go first with no exception: one slow tick would shut messages out for good.
- **Wrong guess.** The first test used 500 messages to make a millisecond pass. Simulated turns take no time, so it failed with the fix too. It now slows the method.
- **Cost.** One more read for each message or callback, and about three if the object has timers. Not measured. Messages wait for a long job as calls do. A timer that waits for a message by setting itself
  for now, and writes or changes its arguments meanwhile, now holds it up for a million turns; it should wait a millisecond. Behind a tick that is always due, one message runs for each tick.
- **Left.** More than 16 runaways of one object that all set themselves for a time in the past still shut out its messages, as they did. A `World` never ends a runaway that writes.
