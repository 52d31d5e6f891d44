# A repeated checkout is charged twice if the file lacks its hall's life

**Fixed by [audits](../payment-audits.md), if the payment server can list its charges.** If it cannot, a restored hall now [holds its orders](restored-shop-guesses-at-charges.md). The rest of this file says why nothing less will do.
It is what remains of [K12](k12-charged-twice.md), and d031bd6 does the same.

**Trigger.** An order is charged, its cluster is lost, and it is sent again to one that is restored from a file that does not know the life that the hall paid in. That is so if:

- the hall was made after the export;
- the lost cluster was itself restored, and the file is that same one or an older one.

**Effect.** One seat is sold and two charges stand. If the repeat gets no seat, the first charge stands, though the order says `failed` or `refunded`.

**One file that is restored twice cannot be fixed.** Let B and then C be restored from it, and let each get the same request.

1. C starts from all that B started from, and has heard nothing of B. So whatever references C can name, B could name too, and would treat alike, but for those that each draws at random.
2. If they pay under a drawn reference, C cannot refund B's, and two charges stand.
3. If they pay under a derived one with a derived key, C is given B's approval again. B may have refunded it, so a seat is sold for nothing. 1f4eec2 did that.
4. If they pay under a derived one with a fresh key, both are charged. C cannot refund it first, since the server would then decline C's own charge, and B's before it.
5. A derived *series* does not help, since C cannot ask how far B got: a refund is always answered with 200.

The clock does tell them apart, but C would have to refund a reference for each moment at which a B might have been restored. Only the operator, or a payment server that can be read, knows of B.
A double charge is the least bad.

**Two other triggers are fixed.** A hall drew the name of a life at its first change of a seat, so a file that was taken before that lacked it. That happened after a restore,
and to every hall of an earlier release. The hall could not mend it alone, since it runs no turn between a restore and the next export.

Now the runtime names lives, and `Turn::lives` gives them. The first is named by the cluster's id, which every file's header has, even d031bd6's. `roost import` puts that in a row ahead of the
object's own, and the owner adds a drawn name with the last page. Exports carry the row. A reference is made from a life and from the name that the hall drew when it was made.
The charge still goes out under its effect's key, so no sale rests on a replay. The hall's own list of lives is gone.

**Cost.** Each imported object has one more row, of up to 41 bytes, and each delete removes that row. Not measured. The row is written only after `finish-upgrade`.
A checkout from before then stays out of reach, since d031bd6 puts the time in its reference.

**A hall that was made after the export** draws a name that no file has. The attempt was to leave that name out, so that a successor can derive the reference from the cluster's id.
It failed in plain use, with no restore: a hall was deleted and made again, and two orders paid under one reference, so a refund of either would undo both.
`a_refund_in_a_hall_undoes_no_sale_of_a_deleted_hall_with_its_id` shows it.
A count of the id's halls could replace it, but must outlive every delete and be exported, and the cluster would have to know its predecessors for ids that no file has. That was not built.

**Tests.** In `stories/repeated_effects.rs`: `a_checkout_is_paid_for_once_if_the_file_was_taken_before_a_restored_halls_first_write` and
`a_repeated_checkout_is_paid_for_once_in_a_hall_of_an_earlier_release`. For what stays, see [a later fix](unlisted-halls-charge-twice.md).

## A newer export after a successor has run

A cluster that is restored from Monday's file rightly refunds Tuesday's sale. If Tuesday's file is restored after that, it shows the seat as sold. That file is older than the refund, so nothing in it can tell.
Only the payment server knows, and an audit lists such seats. It cannot mend them: `sold` is final, the buyer has the ticket, and to charge again or take the seat back is the shop's decision.
`known_bug_a_newer_export_that_follows_a_restore_has_no_seat_whose_charge_was_refunded` shows it.
