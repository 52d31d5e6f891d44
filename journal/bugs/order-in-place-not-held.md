# An order for the site where an object already is does not hold it

Covers `objects/order-in-place-not-held`. Found by the model tester of objects.

**How it showed.** Writes from London drew the object away 0.3 s after the order's 200.

**Cause.** Only an arrival set `Hysteresis::after_order`.

**Fix.** `place` sets it too, if the order names a site. An order that only unpins or confines holds nothing. It costs nothing, since the header was written anyway.

**Test.** `demand_leaves_an_object_for_seven_seconds_after_an_order_to_stay`, in `stories/move_orders.rs`.
