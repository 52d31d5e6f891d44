# After an outage, a timer brought an expired object back

Report: `core2/outage-revives-expired-object`. Found by a model tester of the core, on 22628a9. d031bd6 has it too.

- **How it showed.** An object with an `expire_after` of 3 s got one write, which set a timer for 5 s. All five nodes were killed, and restarted 6 s later. The timer rang on the old state, its message went out,
  and a read gave the old state with a new lifetime. With no outage, and in a `World`, the object was empty and the timer never rang.
- **Cause.** Every due task ran before the object's expiry, however much later it had fallen due, and its turn then moved the time that expiry counted from.
  The tester also saw, by reading, that a message would do the same to an object whose expiry was only late behind a flood of alarms.
- **Fix.** [The fix of another expiry bug](expiry-put-off-by-non-writes.md) had ended both before this report was read: a task that is due after the expiry runs after it.
  [Timers now pass messages](message-passes-due-timer.md), which would have opened the hole again, so one that is due after an expiry that has come passes none.
- **Tests.** In `roost-sim`'s `lifetimes::order`: `an_outage_rings_no_timer_that_was_due_after_the_expiry`, and `a_message_finds_its_object_expired_though_other_alarms_hold_the_expiry_up` with 2,000 alarms ahead.
- **Tried and cost.** Nothing else was tried, and it costs nothing beyond that fix.
