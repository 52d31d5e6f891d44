# After an upgrade was taken back, objects that fell due meanwhile never expired

Found by a model tester of [the rule for spans](../spans-that-cannot-be-early.md), in that fix.

**How it showed.** Every build has a span of 10 s. d031bd6 writes 20 objects, the nodes are upgraded, the span passes, and all go back. All 20 were readable 25 s later, and after one more restart.

**Cause.** With no agreed span and none from a writer, the alarm rang and was not set again. d031bd6 expires only by an alarm, and sets one only when it saves.

**Fix.** While an object's span is unknown, its alarm is set again one span later. After a rollback it therefore goes at most one span late.
A fixed short period was set aside: a million old objects would ring without pause. At one span, they ring no faster than d031bd6 would have deleted them.

**Cost,** not measured: one small save for each such object and span, until `finish-upgrade`.

**What cannot be fixed.** Until `finish-upgrade` these objects still do not expire on upgraded nodes. d031bd6 stores its span nowhere, so "the same span as before" and "a first trial of a span, on objects that had none"
leave the same rows, and the second must delete nothing. Agreeing among the upgraded nodes would not do either: it would delete objects that d031bd6 keeps, while a rollback is still promised.

**Test.** `an_old_object_keeps_an_alarm_before_finish_upgrade`, which fails without the fix.

**Since 0.3.0** [wire version 4 is gone](../dropping-wire-4.md), and with it this state and the tests that needed it.
