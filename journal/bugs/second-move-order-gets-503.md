# An order that had waited behind another long move got 503

Found by a model tester of the fixes to imports and the backup.

**How it showed.** Two placements for an object of 210 MB were sent 0.8 s apart. The second got 503, and the object then arrived.

**Cause.** The node [repeats an order while its move advances](long-move-order-gets-503.md). It compared the second move's bytes with the first's.

**Fix.** It keeps the count for each shard that the object is seen in, so each move is compared with itself.

**Test.** `an_order_that_has_waited_for_another_is_judged_by_its_own_move`, of the rule alone.
