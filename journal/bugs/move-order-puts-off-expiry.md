# A move order began `expire_after` anew

Report: `core2/move-order-puts-off-expiry`. Found by a model tester of the core, on 22628a9. d031bd6 has it too.

- **How it showed.** With no fault. An object with an `expire_after` of 3 s got one write, and then `PUT /v1/placement` (which `roost move` sends) every 2 s. After 8 s it still had its data, at version 1.
  With inspections in place of the orders it was gone. So each order gave a cart of 30 days 30 more.
- **Cause.** An order's answer is recorded, which moves the object's clock, and expiry counted from that clock.
- **Fix.** [The fix of another expiry bug](expiry-put-off-by-non-writes.md) had ended it before this report was read: expiry counts from the last write, whose time moves with the object.
- **Test.** `lifetimes::order::a_move_order_puts_no_expiry_off` in `roost-sim`.
- **Tried and cost.** Nothing else was tried, and it costs nothing beyond that fix.
