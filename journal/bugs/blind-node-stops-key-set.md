# One node that could not fetch a key set kept a dropped key good everywhere

Found by a model tester, on real processes.

**How it showed.** The service refused one node. Tokens of its new key came to that node, which took 14 turns in 140 s. No other node fetched.

**Cause.** The minute to the next regular fetch was counted from the last turn, even one that had failed.

**Fix.** It counts from the last success. After a turn that brought nothing, the next is anyone's in 5 s, and the node that wasted it asks for none until all the others have asked. Nodes ask every 4 to 8 s, so that one wasted turn still fits in the 90 s.

**Rejected.** Telling the object who asks needs a new argument, which an owner of 0.5.0 would refuse.

**Cost.** Twice as many questions to the set's object. A service that is down is tried every 5 s, and not each minute.

**Test.** `a_turn_that_fails_or_is_never_reported_puts_off_no_other_node`.
