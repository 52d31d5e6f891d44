# A transient call got 200 and broadcast nothing

Found by a model tester of the fixes to watches. It came with [the fix for events that were heard twice](events-heard-twice.md), and was in no release.

**How it showed.** A caller's gateway was cut off three times for 1.5 s. About 4% of its transient calls got 200, and a listener at the owner never heard them.

**Cause.** A gateway's second try was always silent, even if the first had never arrived.

| Option | Verdict |
|---|---|
| Name each event's call in its batch, and let listeners' nodes drop repeats | It changes the wire. And if the owner was also the listener's gateway, its death takes that memory too, so the event comes twice |
| Remember calls at the owner, and nothing more | A move or a failover forgets them |
| **Remember them there, and know since when** | Built |

**Fix.** A topic remembers the calls of its last 15 s. A try broadcasts unless its call is among them, or another try may have run before the topic began here. That is judged by the try's stamp, with 0.5 s of slack. Nothing new is sent, so it serves gateways of 0.3.0 too.

**What is left,** by reasoning. A retry is still silent if its call began before the topic's first listener at this owner, when events may be missed anyway. A keyed call with no stamp counts as 5 s older.
An event could come twice if a retry ran, the owner changed, a node listened there and the first try arrived, all within 0.5 s.

**Cost.** About 50 bytes for 15 s for each call that has listeners, and a look in a hash table. Not timed.

**Tests.** `a_transient_call_is_heard_once_whether_its_first_try_or_the_answer_to_that_is_lost`, which failed before, and `a_transient_call_that_is_tried_again_at_its_objects_next_owner_is_heard_once`.
