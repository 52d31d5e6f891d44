# A repeated checkout is charged twice if the file lacks its hall's name

**Open.** It is what remains of [K12](k12-charged-twice.md), and d031bd6 does the same.

**Trigger.** An order is charged, its cluster is lost, and it is sent again to one that is restored from a file without the name that the hall paid under. That is so if:

- the hall was made after the export;
- the hall is from an earlier release, and had changed no seat between `finish-upgrade` and the export;
- the lost cluster was itself restored, and the file is that same one, or was taken before the hall changed a seat there.

**Effect.** One seat is sold and two charges stand. If the repeat gets no seat, the first charge stands, though the order says `failed` or `refunded`.

**One file that is restored twice cannot be fixed.** Let B and then C be restored from it, and let each get the same request.

1. C starts from all that B started from, and has heard nothing of B. So whatever references C can name, B could name too, and would treat alike, but for those that each draws at random.
2. If they pay under a drawn reference, C cannot refund B's, and two charges stand.
3. If they pay under a derived one with a derived key, C is given B's approval again. B may have refunded it, so a seat is sold for nothing. 1f4eec2 did that.
4. If they pay under a derived one with a fresh key, both are charged. C cannot refund it first, since the server would then decline C's own charge, and B's before it.
5. A derived *series* does not help, since C cannot ask how far B got: a refund is always answered with 200.

The clock does tell them apart, but C would have to refund a reference for each moment at which a B might have been restored. Only the operator, or a payment server that can be read, knows of B.
A double charge is the least bad.

**The other triggers have a fix left to try,** which was designed and not built. The hall cannot make it alone, since it runs no turn between a restore and the next export.

| Trigger | What it would take |
|---|---|
| The file was taken before the restored hall changed a seat | Each import draws a name for the object, in a row that exports carry, and a turn can read the list. |
| The hall is from an earlier release | The same, with a first name that both the owner and the export derive from the cluster's id and the object's. |
| The hall was made after the export | A name that is derived from the cluster's id, and a count of the id's halls that no delete removes. Without that count, the refund could undo a sale of an earlier hall of that id. |

Each adds to the SDK and to the format of exports. A checkout from before `finish-upgrade` stays out of reach, since d031bd6 puts the time in its reference.

**Tests.** In `stories/repeated_effects.rs`: `known_bug_a_checkout_is_paid_for_once_if_the_file_knows_nothing_of_an_earlier_restore` and
`known_bug_a_repeated_checkout_is_paid_for_once_if_its_hall_was_made_after_the_export`.
