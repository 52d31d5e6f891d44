**Open.** A timer that polls for a callback shuts its object for a million turns.

Found by a model tester of [the order of timers and messages](message-passes-due-timer.md), which causes it by design.

**How it shows.** A timer writes a counter, and sets itself for now until an effect's callback has come. No call was answered for 25 to 30 s in a debug build. d031bd6 took 231 turns. Set 5 ms later, it is answered at once.

**Cause.** A callback no longer runs between the steps of a chained job, and a poll that writes looks just like such a job.

**Why the fix stays.** The old bug showed messages a job that was half done.

**Test.** `known_bug_a_message_soon_stops_a_timer_that_polls_for_it_and_writes`.
