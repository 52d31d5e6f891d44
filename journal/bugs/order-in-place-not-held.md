**Open.** An order for the site where an object already is does not hold it.

Covers `objects/order-in-place-not-held`. Found by the model tester of objects.

**How it shows.** Writes from London drew the object away 0.3 s after the order's 200.

**Cause.** Only an arrival sets `Hysteresis::after_order`.

**A fix.** Set it in `place` too.

**Test.** `known_bug_demand_leaves_an_object_for_seven_seconds_after_an_order_to_stay`, in the simulator's stories.
