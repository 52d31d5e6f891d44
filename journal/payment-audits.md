# Finding the charges that a restore has lost

## Problem

A restored hall [derives the references](payments-across-a-restore.md) that a repeated order may have paid under. That fails if one file is restored twice, if the hall was made after the export, or
if the id had paid three times, and three stories showed a double charge. A model tester suspected a fourth way, an older export after a restore, and a story confirmed it.
A buyer who never came back was never refunded. We had [proved](bugs/restored-twice-charged-twice.md) that nothing can mend this, but only for a payment server that cannot be read.

## The rule

> A hall records each reference before anyone is charged under it. A listed charge with no record was made in another history, and is refunded.

An export is one cut, so a record is in the file exactly if its order is, or has ended. Such an order settles its own charge. The rule needs no clock and is safe in a live cluster.

| Option | Why not |
|---|---|
| Refund what another *life* of the hall charged and no hall has sold. This was the plan | A deleted hall has sold nothing, so last week's show looks lost. With the same ids and seats, "deleted before the export" and "made after it" give the same file. The time of the cut could tell them apart, but only by the payment server's clock. |
| Keep the records in the hall alone | The same. |
| Keep them in a ledger alone, which the order asks before it pays | One more round trip for each buyer, and a ledger that is deleted or left out of a restore would refund a whole hall. |
| **Keep them in both. The hall sends a copy, and questions go through the hall** | Chosen. No buyer waits, and a question cannot overtake a record, since messages keep their order for each pair. |
| Put the tenant and sale in the reference | A server that cannot list would need the old and the new form refunded: 18 requests for an order in place of 9. |
| Put them in a member of the charge | A strict server would refuse it. A header is ignored. |

## Who starts it

| Option | Verdict |
|---|---|
| A restored cluster audits the whole shop by itself | Rejected. One rehearsal that reaches the real server, or an old cluster that still sells, and every sale since the export is refunded. The runtime also runs no turn at a restore. |
| A repeated order lists its own charges before it pays | Rejected at first, since a server that hangs up on `GET` would stop all sales. It was [built later](bugs/restored-shop-guesses-at-charges.md), and stops only restored halls. |
| Each order in a restored cluster has its own label audited beside it | Chosen, so the double charge needs no operator. It can touch only charges of the same id, sale and seats. |
| An operator starts the audit of the whole tenant | Chosen for buyers who never return. It takes a time, which bounds the harm if both a hall and its ledger were left out. |

The label names the tenant, and no cluster. A name for the shop that survives restores cannot be stored in an object, since the file may predate that object. So sibling clusters need separate accounts.
An audit in one of two that shared an account refunded all the other's sales, so [the label now names the hall too](bugs/audit-refunds-another-shop.md).

## Cost

A paid order adds two rows and a message at the hall, of which one row stays, and a row in the ledger for good. In a restored cluster it also makes a short-lived object and two listings. The cost to a hall's rate was not measured.

## A trial on real processes

Five nodes of a debug build ran on one busy machine, with a payment mock that failed or stalled on one request in ten. Every fifth checkout was deleted at once. It was run once.

| Step | Result |
|---|---|
| 829 orders during a rolling upgrade from 0.2.0, a rollback, a second upgrade and `finish-upgrade` | All sold, each with one charge and one ticket. No work waited for a build. |
| An export, and 1,500 more orders. The file is restored twice, and 100 of them are sent again each time | One charge stands for each of the 100. |
| An audit | The other 1,400 are refunded, and none that has a seat. It was `done` after 68 s, of which 60 are the wait between its listings. |

In a second trial, a model tester's checker restored one file twice under load, with every order sent again. If the server could not list, 378 of 758 orders were charged twice. If it could, none of 961 was.
300 simulated restores also ended with one charge for each sold seat.

## What stays

- A server that cannot list, and charges from before `finish-upgrade`, have only the derived references.
- Restoring a newer file of the *old* cluster after a successor has refunded leaves seats sold whose money is back. That was always so, and audits refund more.

## Tests

`stories/lost_charges.rs`, the former known bugs in `stories/repeated_effects.rs`, Larkspur's `audit.rs`, and `a_checkout_that_is_sent_to_three_clusters_in_turn_is_paid_for_once` on real processes.
Each random restore now ends with an audit, after which one charge must stand for each sold seat.
