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

**What stays open.** For the first of those reasons, an order whose checkout was deleted while it ran still goes by the version, and a live import may have it refunded. It has no
state to ask. To mend that, the runtime would have to mark the work that came in by an import, and all that follows from it.

**Cost.** Three reads of rows, in a step that sees a jump. One read more in the first turn of an id, in a cluster that has had an import. Neither was measured.

**Tests.** `stories/live_imports.rs`, with `known_bug_so_is_one_whose_checkout_is_deleted_as_it_pays` for what stays.
