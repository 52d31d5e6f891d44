# A turn that never returns holds its object

**Open.** Covers K29, which [the journal](../hung-handlers.md) admitted.

**How it showed.** The object answers nobody until its node restarts. If the turn is a timer's or a message's, it hangs the next owner too. Four such objects
take all of the method's threads on that node.

**Cause.** A turn has no deadline, and nothing may pass one that writes.

**A fix.** Abandon the turn at a deadline, ignore its late result, and free the object. Keep a hung message or timer as failed work, or it hangs node after
node. The thread itself is lost.

**Test.** `known_bug_an_object_outlives_a_turn_that_never_returns`, on real processes. No deadline is promised yet, so it allows 10 s, as an effect has. It
holds with a turn of 0.1 s.
