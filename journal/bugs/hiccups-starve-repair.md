# A member that kept pausing kept a dead one from being replaced

Found by a model tester of the fix that [keeps a member's rows](K1-returned-member-drops-rows.md).

**How it showed.** A site was dead, and a near member with a sibling paused for 1.2 s every 4 s. In 75 s the spare began 16 copies of a 120 MB shard and finished none. Crashes and a slow disk did the same.

**Cause.** A membership has one learner. Each pause gave that place to a stand-in, and the spare dropped its part of a copy. Before that fix, the repair took the place back and put the pausing member out.

**Fix.** A leader remembers that it has had a stand-in since a voter failed. It then wants no other while there is a node to repair with, until no voter is failed. The script's repair took 16 s, as on d031bd6.

| Set aside by reasoning | Why |
|---|---|
| No stand-in at all during a repair | A single real loss during a long copy would leave commits distant. |
| Make the stand-in whole at once | It costs a whole copy, and two siblings that both pause would starve the repair as before. |
| Allow a second stand-in once the member is overdue | Pauses of over 10 s would starve a longer copy. |
| A second learner | It changes the wire's encoding. |

**Test.** `a_member_that_pauses_again_and_again_does_not_keep_a_dead_one_from_being_replaced`.

**Cost.** After one stand-in, commits wait for a distant member whenever a near one is missing, until the repair ends. That was not timed. No shard stops for it, since a stand-in needs three whole members that
answer anyway. A new leader starts with no such memory, so each term may lose one copy.
