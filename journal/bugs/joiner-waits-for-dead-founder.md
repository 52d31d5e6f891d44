# A replacement refounded on a node that it knew to be dead

Found by a model tester of [void shards](../void-shards.md), in that fix.

**How it showed.** With two nodes dead and their replacements started 155 s apart, the first joined 147 s after the second.

**Cause.** It kept a list of founders that had been silent, and cleared it when too few were left. So it swapped between the dead node and the unstarted one, and doubled its wait each time.

**The fix.** It keeps no list. It pings the founders that it would name, and proposes only when all four answer.

**Test.** `a_replacement_that_has_waited_long_for_the_other_joins_soon_after_it`.
