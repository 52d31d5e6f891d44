# A message that was next in line passed a due timer

Found by a model tester, on real processes of 0.5.0. The rule is in [interruptions](../interruptions.md). The tests are in `roost-sim`'s stories.

- **How it showed.** A job's last step opened an offer, and set its end a millisecond ahead. The message that had waited for the job took the offer up to 17 ms past that end.
- **Cause.** [An earlier fix](message-passes-due-timer.md) let it pass every timer that was set for later while it waited, so that a slow tick could not shut it out.
- **Fix.** Such a timer is now treated as one that is set for now. A message passes only a tick whose last turn did nothing but set it, or goes after a million others.
- **Dropped.** Running the message at a time just before the timer's: arriving mail moves the object's clock on, which never goes back. Passing a timer that sets its own name: the test's offer has one name for both.
- **Cost.** A timer that writes, and is always due again when its turn ends, holds up each message for a million turns. It already shut out every call.
- **Test.** `lifetimes::order::a_message_waits_for_a_timer_that_was_set_and_fell_due_while_it_was_next_in_line`. Its first form passed without the fix, since a sender's first message travels alone.
