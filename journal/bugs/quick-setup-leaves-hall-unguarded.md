# A join within a second of the pace does not guard a hall that was created in between

**Open.** Found by a model tester of the second fixes to the edge.

**How it showed.** `pace` of zero, `create`, a `join` and an `admit` came within one second, as from a script. A user who never joined held seats 8 s later.
The manual says that guarding starts at the next `join`, admission or `pace`. With 1.2 s before the join it holds, and a later join mends it.

**Cause.** `seek_hall` asks once a second at most. It drops a seek that comes sooner, and sets no timer. The limit came with the fix in b57c76e.

**d031bd6** has no guard at all, so anyone holds seats there too.

**A fix.** Not tried. A timer could make up for the dropped seek. The hall would still be open until it fires, and a queue with no hall must not seek for ever.

**Test.** `known_bug_a_hall_created_just_after_the_pace_is_guarded_from_the_next_join`.
