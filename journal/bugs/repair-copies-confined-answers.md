# A repair copied a confined object's answers outside its sites

**Partly fixed.** Found by a model tester, on real nodes.

**How it showed.** An id was confined to New York, got a write with no key that returned some of its data, and moved within New York. A node died 20 s later, and the answer was then in a folder in London.

**Cause.** Such answers are rows of the shard. They expire after 7 s, but only the shard's next such write removed them. The shard's confinement ends as soon as the object leaves or is deleted.

**Fix.** The leader then looks each second, and removes expired answers until none of that object's is left.

| Option, by reasoning | Against it |
|---|---|
| Remove them as the object goes | After a delete, a late try could apply again. And they share rows with other objects' answers, so a move could rewrite megabytes |
| Sweep every shard | One more entry after each lone write, for all objects |
| Keep the shard confined until its answers and its outbox are clear | It is the whole fix, and there was no time for it. It must be stored, and it delays repairs |

**Cost.** A few more entries after a confined object's move or delete.

**What is left.** A repair within about 10 s still copies the answers, and by reading a small object's rows from the outbox. A new leader does not take up the sweep.

**Tests.** `a_later_repair_copies_no_answer_of_a_confined_object_that_has_gone`, and `known_bug_a_repair_that_was_waiting_copies_no_answer_of_a_confined_object_that_has_gone`.

**Since then.** What this left open is [closed](../doubts.md).
