# Mail waits for a lost region that its receiver is not in

Covers `objects/stale-mail-route`, `record/mail-follows-stale-route-into-outage` and `core/mail-waits-for-stopped-registrar`. Found by the model testers of objects, of the record and of the core.

**How it showed.** A sale was moved from London to New York, and London was lost 10 s later. 58 of 60 checkouts were still `reserving` after 30 s. No move is needed. With two metros of five sites, sales with plain ids were born and used in one, and the other was killed. 29 of 29 checkouts, and 12 of 12 in another run, were still `reserving` after 20 s, while the queue and the seat map answered every call. When the metro returned they ended as `failed: not_held`. Sales whose registrars were in the live metro sold 3 of 3.

**Cause.** `dispatch` in `tasks/mail.rs` sends to the shard that the receiver last sent mail from, or else to its registrar. A route has no age and hears of no move, and all routes are forgotten at a change of leader. It uses none of the hints by which a gateway finds a neighbour. A record in a channel is never routed again. Acknowledgements and replies go the same way.

**Fix.** Mail waits in its sender's shard until a shard [answers for the receiver](../addressing-mail.md), which has the options and the cost. Routes and the registrar now decide only whom to ask, and if neither answers the sites are searched. It takes effect with `finish-upgrade`. A shard that stops just after it has answered still holds up the mail that it answered for, but it has the receiver too, unless that left in the same moment.

**Tests.** `a_message_reaches_an_object_that_has_left_a_lost_region`, `a_message_reaches_a_neighbour_whose_registrar_is_lost`, `a_message_reaches_a_distant_object_whose_registrar_is_lost` and `mail_that_waits_for_an_answer_outlasts_its_leader_and_arrives_once`, in `stories/mail_routes.rs`.
