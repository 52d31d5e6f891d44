**Open.** Mail waits for a lost region that its receiver is not in.

Covers `objects/stale-mail-route`, `record/mail-follows-stale-route-into-outage` and `core/mail-waits-for-stopped-registrar`. Found by the model testers of objects, of the record and of the core.

**How it shows.** A sale was moved from London to New York, and London was lost 10 s later. 58 of 60 checkouts were still `reserving` after 30 s. No move is needed. With two metros of five sites, sales with plain ids were born and used in one, and the other was killed. 29 of 29 checkouts, and 12 of 12 in another run, were still `reserving` after 20 s, while the queue and the seat map answered every call. When the metro returned they ended as `failed: not_held`. Sales whose registrars were in the live metro sold 3 of 3.

**Cause.** `dispatch` in `tasks/mail.rs` sends to the shard that the receiver last sent mail from, or else to its registrar. A route has no age and hears of no move, and all routes are forgotten at a change of leader. It uses none of the hints by which a gateway finds a neighbour. A record in a channel is never routed again. Acknowledgements and replies go the same way.

**A fix.** Commit mail to a channel only once that very shard has answered for the receiver, asking the hint and the registrar meanwhile. Taking a record back on a timeout would deliver it twice. Falling back to the registrar mends the first case and makes the second worse. `is_stalled` is only a guess.

**Tests.** `known_bug_a_message_reaches_an_object_that_has_left_a_lost_region`, `known_bug_a_message_reaches_a_neighbour_whose_registrar_is_lost`, in the simulator's stories.
