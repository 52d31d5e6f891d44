# A keyed request that met a deploy still got 503 after it

Found by a model tester of the second fixes to stored shapes and effects, on real nodes of ce19bd8.
Its script showed the bug in two runs of two, and not with the trigger left out.

**How it showed.** A handler makes a keyed call that changes nothing (get or create), then a keyed write. During a deploy the first call reads a row with a new
member on an old owner, so the request gets the retryable 503 `old_build`. Every retry under that key gets it too once all nodes are new
(watched for 20 s; by reading, for the key's lifetime). Another key works.

**Cause.** The trailing space of `mark_as_partial` is kept in the key's record and replayed, even for a result of `()`.

**d031bd6.** It does not have this bug, which came with 16a2706.

**Fix.** A method that can write waits if it meets a lacking member, even if it changes nothing. Only such methods have their results kept, so no kept result is partial.

**Tried or weighed.** Dropping the mark on replay would let the handler write on a partial value, as in [edge-move-loses-member](edge-move-loses-member.md).
To leave the result unrecorded would let a repeat of the key run again and write. The mark stays on reads: nothing else passes through d031bd6.

**Cost.** A get-or-create of such a row waits on an old build, where it used to answer.

**Test.** `a_writing_method_that_meets_a_member_waits_though_it_changes_nothing` in `returning_members.rs`. `World` has no keys, so the replay itself is shown only by the tester's script.
