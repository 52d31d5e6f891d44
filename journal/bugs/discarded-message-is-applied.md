# A message that was discarded still ran

Found by a model tester of [the listing of work for a newer schema](k39-unlisted-work.md), in that fix.

**How it showed.** An old build listed a sender's messages as waiting for a newer schema. On the new build the first crashed. The operator discarded the second and was told "Discarded 1", mended the first, and the second ran.

**Cause.** The second had left the task queue to wait behind the first, and its record stayed. The discard found no task there, and only forgot the record.

**The fix.** A message's record goes when the message leaves the queue, so the discard says `no_such_work`.

**Test.** `a_message_is_no_longer_listed_once_it_waits_behind_one_that_crashed`.
