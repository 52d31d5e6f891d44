# A restored shop guessed whether an order had been paid for

**Open. The fix below is 8a0e244d, and [was undone](#why-it-was-undone).**

These were known issues. The model tester of the project's history showed each on real processes.

| How it showed | Cause |
|---|---|
| One file was restored twice, at a payment server that cannot list. Two charges stood for one seat. | No file names the charges of the cluster in between, and the order paid all the same. |
| A restored shop refunded another shop's order with the same id, sale and seat. | An order's audit took any hall with the sale's id for its own. |
| A newer export showed a seat as sold whose charge an earlier restore had refunded. | Nothing in the file tells of the refund, and no audit looked. |

**Fix.** After an import, an order lists its own charges before it goes on (`checkout/doubts.rs`). If it gets no list, or finds a charge of a strange hall, it is `held` and says which. It goes on when the doubt passes, or at the hall's `resume_payments`.
Its audit refunds only its own hall's charges. A hall records what each payment bought, and an audit names the sold seats whose charge the server marks as refunded.

| Option, each only reasoned | Why not |
|---|---|
| Sell, and leave a strange hall's charge alone | A hall that was made after the export looks the same, and its buyer would pay twice. Two stories with the same inputs asked for opposite results. |
| Fail the order | `failed` says that nothing was charged. |
| A timer in the held checkout | Deleting the checkout would cancel the order. A second object keeps the timer. |
| Free the seats of a refunded sale | It may have been refunded as a favour. |

**Cost.** A cluster that has had an import takes no payment while its server does not list, which [was once rejected](../payment-audits.md). Each order there waits for a listing and two more questions. Each paid sale writes one more row. None was measured.

**What stays.** Refunded seats stay sold, and are not named if the server leaves refunded charges out. A buyer who never returns is refunded only by an audit. Starting one at a restore was not built: a rehearsal beside a live original sees
just what a true successor sees, and would refund every sale since the export. Each has a `known_bug_` story in `lost_charges.rs`.

**Tests.** `a_checkout_is_held_after_each_restore_if_the_payment_server_cannot_list_its_charges`, `an_order_in_a_restored_shop_leaves_its_namesake_in_another_shop_alone`, `an_audit_names_the_sold_seats_whose_charge_was_refunded`,
and `a_checkout_that_is_sent_to_three_clusters_in_turn_is_paid_for_once` on real processes.

## Why it was undone

A model tester of the fix showed these on real processes. 0.3.0 has none of them.

| What | Cause, by reading | To try |
|---|---|---|
| No node of 0.3.0 could be upgraded, and no earlier export imported | `Held` joined `Stage`, which is a cell's type, though it was never stored | Give `status` a type of its own |
| A held order that was exported and restored ended as `refunded`, and its charge stood | `weigh_history` ends a restored order's search | Keep it held |
| A listing with `refunded: null` failed audits | The member was a `bool` | Make it optional |
| A second audit named a paid seat as unpaid | `start` did not clear `unpaid` | Clear it |

By the code, a once-restored shop whose bank cannot list charges would also have stopped selling at `finish-upgrade`. And the restore tests had come to need an operator where they had needed none.
The first is easy to mend, but the second loses money as rarely as the old bug does, and the stop is worse. So the fix waits until all are mended. The tests of a lost order's charge and of a list in a hash table's order went with it.
