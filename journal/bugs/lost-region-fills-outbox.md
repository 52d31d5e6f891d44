# Mail for a lost region fills a healthy shard's one outbox

Covers `core/lost-region-fills-outbox`. Found by the model tester of the core.

**How it showed.** One metro is down, and buyers in the other go on starting checkouts of a sale there. Each gets 200 and leaves a message. With cards padded to 40 KB, 6,660 checkouts filled a node's four shards. Plain cards would take over 100,000 for each shard, by estimate. Ten seconds after that load, 40 of 40 checkouts of a healthy sale got 429 `overloaded` at the idle node, in 2 runs of 2. With the metro up, all got 200.

**Cause.** `Channels::is_full` is one bound of 64 MiB over all peers, and `has_room_for_request` then sheds every turn that sends to anybody. `is_stalled` also holds for every peer, so newborns stay at these registrars and no object follows demand (read, not run).

**Fix.** A lost shard [answers for nobody](../addressing-mail.md), so its mail stays out of the outbox. Once 64 MiB wait for answers, only requests that send to a receiver which is being searched for are shed. It takes effect with `finish-upgrade`.

**The second bound.** The first mail to a receiver cannot be told from healthy mail. So mail to ever new receivers in a lost region goes on to 256 MiB or 100,000 receivers in a shard, and at first every request that sent was shed there.
Now a full shard asks for a request's receivers before it accepts the mail, and declines the try meanwhile, which its gateway repeats. If the likeliest shard is known to be silent it sheds at once, and asks all the same for the sake of a retry.
Judging by the registrar alone was ruled out by reasoning: a healthy registrar may point into the outage, and the bound would be gone.
In a full shard the first message to a receiver in 30 s costs a round trip and a few runs of its handler. That was not measured.

**A third bound.** Moves and news for registrars share one outbox with mail that has been answered for. If 64 MiB were in it for a region as that was lost, every request that sends was shed. What waits for a shard that has been silent for about 4 s no longer counts,
since no mail or object goes to a shard that has not just answered. `an_outbox_that_was_full_as_its_region_was_lost_gets_no_healthy_checkout_refused` failed before.

**Test.** `mail_for_a_lost_region_gets_no_other_sales_checkout_refused`, in `stories/mail_routes.rs`.

`mail_for_many_objects_of_a_lost_region_gets_no_healthy_checkout_refused` shows the second bound, with 280 MB of mail.
