# A deadline passed a scheduled call that was due before it

**Who found it.** A model tester, on real processes of a build of 0.6.0. The fix of schedules had brought the half with an expiry. 0.5.0 has the half with a timer that deletes.

**How it showed.** One kill of an owner covered a scheduled time and a later deadline. The object was erased first, and its scheduled payout paid 0 of 900.

**Cause.** The schedule's timer rang first, but only queued the call, as a message that came now. A deadline waits only for messages that came before it. In 0.5.0 the ring was a write, which hid this for an expiry.

**Fix.** A deadline waits for every scheduled call that is queued. Dating the call at its timer's time would also do, but the turn that sends it does not have that time at hand.
Until `finish-upgrade` the call goes as an ordinary message, so there a ring that sends one still puts the expiry off.

**What is left.** Until `finish-upgrade`, a timer that deletes can still pass the call, and a schedule keeps its object from expiring.

**Test.** `an_expiry_passes_no_scheduled_call_that_fell_due_in_the_same_outage`.
