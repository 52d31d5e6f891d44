**Open.** An import of one unrelated object makes good orders in flight fail.

Found by a model tester of [payments across a restore](../payments-across-a-restore.md). d031bd6 sold all 215 of its orders.

**How it shows.** One register is imported into a live cluster while buyers check out. 9 of 198 and 14 of 228 orders with good cards and live holds ended as `refunded`. The money was right.

**Cause.** `Order::is_restored` goes by a jump in the version, which every import gives every object at its next write.

**A fix.** Not tried: keep `turn.restored_from()` in the order, as the hall does. Orders of earlier releases have no such member, and must still go by the version. It has no test yet.
