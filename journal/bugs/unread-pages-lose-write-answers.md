# One visitor's unread pages cost other visitors the answers to their purchases

Covers `fix-queues4/unread-pages-lose-write-answers`, found by the model tester of the fixes to queues. [Reserves for callers who hold little](greedy-few-fill-a-share.md) caused it.

**How it showed.** A visitor with no token left four pages of 8 MiB unread. Five purchases from the same address then applied, and each got 429 `unknown`.

**Cause.** Overdrafts could take all answers to the anonymous to 32 MiB, twice their share. The reserves let reads take them to 48 MiB, which left overdrafts no room.
And since no overdraft came about, no later write was refused on entry.

**Fix.** The room for overdrafts lies beyond both reserves, so 16 MiB always serve nothing else. Callers with tokens have no reserve on their own share, and overdrafts
count against no other share that has one, so the mistake is nowhere else.

**Test.** `unread_pages_leave_a_whole_share_for_the_answers_to_visitors_writes`.

**Cost.** Answers to the anonymous may take 64 MiB, not 48. The node's bound is the same.
