# A restored shop guessed whether an order had been paid for

These were known issues. The model tester of the project's history showed each on real processes.

| How it showed | Cause |
|---|---|
| One file was restored twice, at a payment server that cannot list. Two charges stood for one seat. | No file names the charges of the cluster in between, and the order paid all the same. |
| A restored shop refunded another shop's order with the same id, sale and seat. | An order's audit took any hall with the sale's id for its own. |
| A newer export showed a seat as sold whose charge an earlier restore had refunded. | Nothing in the file tells of the refund, and no audit looked. |

**Fix.** After an import, an order lists its own charges before it goes on (`checkout/doubts.rs`). It is `held`, and says why, if it finds a charge of a strange hall, if [its listing fails](failed-listing-charges-twice.md), or if its hall was restored and it gets no list. It goes on when the doubt passes, or at the hall's `resume_payments`.
A hall notes its life when it is made or first names a payment after `finish-upgrade`, and counts as restored once its life is another (`seatmap/history.rs`).
Its audit refunds only its own hall's charges. A hall records what each payment bought, and an audit names the sold seats whose charge the server marks as refunded.

| Option, each only reasoned | Why not |
|---|---|
| Sell, and leave a strange hall's charge alone | A hall that was made after the export looks the same, and its buyer would pay twice. Two stories with the same inputs asked for opposite results. |
| Fail the order | `failed` says that nothing was charged. |
| A timer in the held checkout | Deleting the checkout would cancel the order. A second object keeps the timer. |
| Hold the orders of every hall that gets no list | That was the first fix. A shop whose server cannot list would need an operator for each hall that it ever makes. |
| Have the runtime mark the lives that begin after `finish-upgrade` | It would cover 0.3.0's files too, but a restore that follows that release's manual would then stop the shop. |
| Free the seats of a refunded sale | It may have been refunded as a favour. |

**Cost.** A restored hall takes no payment while its server does not list, which [was once rejected](../payment-audits.md). An order that is repeated in a hall made after the export now needs an operator's audit. In a cluster that has had an import, each order waits for a question and a listing, which is 10 s if the server never answers. Each paid sale writes one more row, and so does each hall. None was measured.

**What stays.** Refunded seats stay sold, and are not named if the server leaves refunded charges out. A buyer who never returns is refunded only by an audit. Starting one at a restore was not built: a rehearsal beside a live original sees
just what a true successor sees, and would refund every sale since the export. Each has a `known_bug_` story in `lost_charges.rs`.
A copy that is restored beside its live original still refunds the original's charge for the same order, for the same reason.
A later fix [holds more halls](unlisted-halls-charge-twice.md). One that [started the audit](lost-charges-wait-for-an-audit.md) was undone.

**Tests.** `a_checkout_is_held_after_each_restore_if_the_payment_server_cannot_list_its_charges`, `an_order_in_a_restored_shop_leaves_its_namesake_in_another_shop_alone`, `an_audit_names_the_sold_seats_whose_charge_was_refunded`,
and `a_checkout_that_is_sent_to_three_clusters_in_turn_is_paid_for_once` on real processes.

## The first fix, which was undone

A model tester of 8a0e244d showed these on real processes. 0.3.0 has none of them.

| What | Cause, by reading | Now |
|---|---|---|
| No node of 0.3.0 could be upgraded, and no earlier export imported | `Held` joined `Stage`, which is a cell's type, though it was never stored | `status` has a type of its own |
| A held order that was exported and restored ended as `refunded`, and its charge stood | `weigh_history` ends a restored order's search | It stays held |
| A listing with `refunded: null` failed audits | The member was a `bool` | Only `true` counts, and any value is read |
| A second audit named a paid seat as unpaid | `start` did not clear `unpaid` | Each start has its own rows |

By the code, a once-restored shop whose bank cannot list charges would also have stopped selling at `finish-upgrade`. And the restore tests had come to need an operator where they had needed none.
They still do where the server cannot list, since [no cluster can tell](restored-twice-charged-twice.md) a first restore of a file from a second.
The first fix had one more fault, found by reading: `refunded` was a new member of a callback's outcome, which 0.3.0's nodes would have lacked. It now comes by an effect of its own.

Those have the tests `the_shop_of_0_3_0_lacks_nothing_beside_todays_and_may_follow_it`, `a_held_order_stays_held_across_a_restore_and_while_the_list_is_away`, `only_true_marks_a_charge_as_refunded_and_no_other_value_spoils_its_page`
and `a_hall_that_release_0_3_restored_goes_on_selling_until_its_next_restore`. The tester's scripts were run again on real processes, and hold.
