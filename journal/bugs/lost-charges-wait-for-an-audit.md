# The charge of an order that a restore lost stood until someone ran an audit

It was a known issue, found by a model that read the manual.

- **How it showed.** A buyer paid after the export and never came back. The restored hall sold the seat again, and kept the money.
- **Cause.** Only an operator started an audit, since a rehearsal that began one would refund a live shop's sales.
- **Fix.** A restored hall starts an audit of its own sale when it first sells a seat for money. By then it has an approved charge and is offering the lost seats again. The audit also names the sold seats whose charge was refunded.
- **Not started** if the hall was resumed, or first gave a seat away. An operator may be honouring the lost sales with `buy`, and those buyers would get both seat and money.

| Trigger, each only reasoned | Why not |
|---|---|
| The import, or a timer in the file | A rehearsal that can reach the payment server would refund every sale since the export, with no client at all |
| The first order | One test order with a bad card would do the same |
| The first sale, for the whole tenant | It would reach halls that an operator has yet to mend |

**Cost.** Two listings of the sale's charges after each restore. A copy that takes real money beside its live original now refunds all of the original's later sales in that hall, where it refunded only repeated orders. Such a pair sells seats twice already.

**What stays.** Each has a `known_bug_` story in `lost_charges.rs`.

- A hall that takes no more money starts no audit. It has seen just what a rehearsal has, so to refund is wrong for one and to wait is wrong for the other.
- An idle original leaves the same charges as a dead one. To hold the copy's orders would hold those of every true successor.
- Seats whose charge was refunded stay sold. The list does not say whether a restore refunded it or the box office did, as a favour, and either buyer has a ticket.

**Tests.** `a_restored_hall_that_sells_again_refunds_a_buyer_who_never_returns_unless_it_was_mended` and `a_restored_hall_that_sells_again_names_its_unpaid_seats` failed without the fix.
