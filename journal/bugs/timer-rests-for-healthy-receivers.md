# A timer with healthy receivers stopped beside another object's lost mail

**Who found it.** A model tester of [the fix that rests timers](waiting-mail-stops-healthy-metro.md), on real processes. 0.3.0 does not have it.

**How it showed.** A shard was full of mail for a lost metro. A timer of 500 ms there wrote to a new object and to a busy, distant one. It rang 0 times in 30 s, against 60 in the control.

**Cause.** The new object began the rest, which lasted while any of that turn's receivers had mail waiting. A busy, distant receiver always has.

**Fix.** A receiver that has just been found prolongs no rest. The tester's script then gave 30 rings, in one run.

Each new receiver still cost such a timer a rest of a second, though it had answered within milliseconds. So a rest for mail is now first reviewed after 16 ms, and that pause doubles up to a second.

**Cost.** Six more reviews at the start of a rest for a lost receiver.

**Tests.** `a_timer_that_writes_to_a_new_object_each_time_goes_on_beside_mail_for_a_lost_metro` had 8 rings in 3 s before, and about 150 after. The first fix has only a unit test, `mail_for_a_receiver_that_has_just_been_found_keeps_no_timer_resting`. Five stories with a busy, distant receiver all passed without it, and we did not find out why.
