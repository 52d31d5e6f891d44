# One visitor's unread pages cost other visitors the answers to their purchases

Covers `fix-queues4/unread-pages-lose-write-answers`, found by the model tester of the fixes to queues. [Reserves for callers who hold little](greedy-few-fill-a-share.md) caused it.

**How it showed.** A visitor with no token left four pages of 8 MiB unread. Five purchases from the same address then applied, and each got 429 `unknown`.

**Cause.** Overdrafts could take all answers to the anonymous to 32 MiB, twice their share. The reserves let reads take them to 48 MiB, which left overdrafts no room.
And since no overdraft came about, no later write was refused on entry.

**Fix.** The room for overdrafts lies beyond both reserves, so 16 MiB always serve nothing else. Callers with tokens have no reserve on their own share, and overdrafts
count against no other share that has one, so the mistake is nowhere else.

**Test.** `unread_pages_leave_a_whole_share_for_the_answers_to_visitors_writes`.

**Cost.** Answers to the anonymous may take 64 MiB, not 48. The node's bound is the same.

## One unread answer then stopped every visitor's writes

A caller with an overdraft is refused new writes, and all with no token were one caller. On real nodes, one connection left 17 answers of 1 MiB unread, the last of them an overdraft.
Every other visitor's write then got 429, however small.

Now a visitor's overdraft stops only its own connection. Overdrafts have room of their own, 16 MiB for an address and 32 MiB for all, and a write is refused on entry once either is full.
One answer may go past each, so that a write which is admitted alone never loses its answer.

Refusing by address alone was dropped, since all behind a proxy have one. Never refusing on entry would bring back the bug above.
A visitor who left 48 MiB unread, over many connections, still stopped the writes of its own address. That was [fixed later](hoarding-visitor-shuts-out-others.md).
The test is `a_visitor_who_leaves_the_answer_to_a_write_unread_stops_no_other_visitors_write`.
