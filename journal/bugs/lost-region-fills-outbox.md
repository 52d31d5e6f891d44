# Mail for a lost region fills a healthy shard's one outbox

Covers `core/lost-region-fills-outbox`. Found by the model tester of the core.

**How it showed.** One metro is down, and buyers in the other go on starting checkouts of a sale there. Each gets 200 and leaves a message. With cards padded to 40 KB, 6,660 checkouts filled a node's four shards. Plain cards would take over 100,000 for each shard, by estimate. Ten seconds after that load, 40 of 40 checkouts of a healthy sale got 429 `overloaded` at the idle node, in 2 runs of 2. With the metro up, all got 200.

**Cause.** `Channels::is_full` is one bound of 64 MiB over all peers, and `has_room_for_request` then sheds every turn that sends to anybody. `is_stalled` also holds for every peer, so newborns stay at these registrars and no object follows demand (read, not run).

**Fix.** A lost shard [answers for nobody](../addressing-mail.md), so its mail stays out of the outbox. Once 64 MiB wait for answers, only requests that send to a receiver which is being searched for are shed. It takes effect with `finish-upgrade`.

**Still so.** The first mail to a receiver cannot be told from healthy mail. So mail to ever new receivers in a lost region goes on to a second bound, of 256 MiB or 100,000 receivers in a shard, where every request that sends is shed. Moves and news for registrars still share one outbox.

**Test.** `mail_for_a_lost_region_gets_no_other_sales_checkout_refused`, in `stories/mail_routes.rs`.

`known_bug_mail_for_many_objects_of_a_lost_region_gets_no_healthy_checkout_refused` shows the bound in bytes, with 280 MB of mail. With 200 MB the checkout is accepted.
