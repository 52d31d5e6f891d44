# The charge of an order that a restore lost stands until someone runs an audit

It was a known issue, found by a model that read the manual.

- **How it showed.** A buyer paid after the export and never came back. The restored hall sold the seat again, and kept the money.
- **Cause.** Only an operator started an audit, since a rehearsal that began one would refund a live shop's sales.
- **A fix that we undid.** A restored hall starts an audit of its own sale when it first sells a seat for money. By then it has an approved charge and is offering the lost seats again. The audit also names the sold seats whose charge was refunded.
- **Not started** if the hall was resumed, or first gave a seat away. An operator may be honouring the lost sales with `buy`, and those buyers would get both seat and money.

| Trigger, each only reasoned | Why not |
|---|---|
| The import, or a timer in the file | A rehearsal that can reach the payment server would refund every sale since the export, with no client at all |
| The first order | One test order with a bad card would do the same |
| The first sale, for the whole tenant | It would reach halls that an operator has yet to mend |

**Why it was undone.** It worked. But one trial purchase in a rehearsal that could reach the real payment server then refunded every sale that the live hall had made since the export. A charge that stands can still be refunded, and a refund cannot be taken back, so the new bug was the worse one. The undoing costs nothing but that wait.

**What stays.** Each has a `known_bug_` story in `lost_charges.rs`.

- A restored hall starts no audit. It has seen just what a rehearsal has, so to refund is wrong for one and to wait is wrong for the other.
- An idle original leaves the same charges as a dead one. To hold the copy's orders would hold those of every true successor.
- Seats whose charge was refunded stay sold. The list does not say whether a restore refunded it or the box office did, as a favour, and either buyer has a ticket.

**Test.** `a_trial_purchase_in_a_restored_copy_refunds_no_other_order_of_its_original` guards against that fix.
