# A repeated checkout is charged twice if the file lacks its hall's name

**Open.** It is what remains of [K12](k12-charged-twice.md), and d031bd6 does the same.

**Trigger.** An order is charged, its cluster is lost, and it is sent again to one that is restored from a file without the name that the hall paid under. That is so if:

- the hall was made after the export;
- the hall is from an earlier release, and had changed no seat between `finish-upgrade` and the export;
- the lost cluster was itself restored, and the file is that same one, or was taken before the hall changed a seat there.

**Effect.** One seat is sold and two charges stand. If the repeat gets no seat, the first charge stands, though the order says `failed` or `refunded`.

**Why it stays.** The restored cluster is the same whether or not another came before it, and the payment server has no request that only reads. To refund the other's charge it
must be able to derive that name, and then the two pay under one. 1f4eec2 tried that: it charged once when one file was restored twice, but sold a seat for nothing if
the first had refunded. With one reference and fresh keys, two charges share a reference, and one cluster's refund undoes the other's sale. A double charge is the least bad.

**Tests.** In `stories/repeated_effects.rs`: `known_bug_a_checkout_is_paid_for_once_if_the_file_knows_nothing_of_an_earlier_restore` and
`known_bug_a_repeated_checkout_is_paid_for_once_if_its_hall_was_made_after_the_export`.
