**Open.** After an upgrade is taken back, objects that fell due meanwhile never expire.

Found by a model tester of [the rule for spans](../spans-that-cannot-be-early.md), in that fix.

**How it shows.** Every build has a span of 10 s. d031bd6 writes 20 objects, the nodes are upgraded, the span passes, and all go back. All 20 are readable 25 s later, and after one more restart. With `finish-upgrade` in place of the rollback none is.

**Cause,** by reading. With no agreed span and none from a writer, the alarm rings and is not set again. d031bd6 expires only by an alarm, and sets one only when it saves.

**A fix.** Not tried: keep some alarm set while the span is unknown. The rule stays meanwhile, since the bug that it fixed deleted data.

**Test.** Only the part before the rollback has one.
