# An import of one unrelated object made good orders in flight fail

Found by a model tester of [payments across a restore](../payments-across-a-restore.md). d031bd6 sold all 215 of its orders.

**How it showed.** One register was imported into a live cluster while buyers checked out. 9 of 198 and 14 of 228 orders with good cards and live holds ended as
`refunded`. The money was right.

**Cause.** `Order::is_restored` went by a jump in the version, which every import gives every object at its next write.

**Fix.** A jump no longer counts if the checkout's state shows that the order has been here all along: it holds that order, at the stage of the step that is running, and
`turn.restored_from()` is what it was at the start. That is kept in a field of its own, which d031bd6 never reads, so the fix does not wait for `finish-upgrade`.

**A second cause.** The first turn of an id that had been restored, deleted and retired saw no receipt, since that was still with the registrar, and the next turn saw one.
The test failed on that after the first fix. `restored_from` now reads it there.

**Rejected.** Going by the receipt alone, as this file once proposed, sells on a replayed approval in two ways. A deleted checkout that waits for its hall's reply is not
in the export, so it has no receipt when the restored hall replies. And a hall that is restored into a live cluster replies again to an order that has ended.

**A deleted checkout** has no state to ask, so at first it still went by the version, and was refunded. Now an order that begins to pay notes the receipt in itself, as `pays_since`. Every later step
follows one of its own effects. Those are rows of its id, so they can come from a file only by an import of that id, which changes the receipt. The field is set only after `finish-upgrade`.

**A deleted order whose import came before the hall's answer** still went by the version, and we guessed that only the runtime could mend that, by marking imported work. It takes two stored facts instead.
The order notes the receipt as it *starts*. And the hall notes the life in which it gave each lock, and sells on no other, which catches the deleted order that no file has.
A model's trial of the hall's half alone failed, since restored orders charged anew.

The life is in a table of its own. In the lock it would have made release 0.2 wait, and lowered the most seats that one order can lock. A lock that lapses leaves its row there.
The order trusts its note only if the hall's answer has a label, which shows that the hall is of this release. So until `finish-upgrade` the old rule stands.
The price is that an order whose `sell` was on its way at the export is now refunded, where it used to sell.

**Cost.** Three reads of rows, in a step that sees a jump. One read more in the first turn of an id, in a cluster that has had an import. Neither was measured.

**Tests.** `stories/live_imports.rs`.
