**Open.** Messages between confined objects are stored outside their sites.

Covers `operator/confined-messages-stored-outside`. Found by the model tester of the operator's tools.

**How it shows.** Five sites are in Europe and five in America, with no fault. A sale's queue and seat map, an order and a cart have plain ids, and are confined to Europe before their first writes. After ordinary checkouts, the cards of 8 orders of 8 were in the clear in `data/` of all five American nodes, in 2 runs of 2. In one they were still there after 90 s. With ids that end in a European site's name they were on the European disks only.

**Cause.** Mail with no learned route goes to the receiver's registrar (`dispatch` in `tasks/mail.rs`). That does not relay it, but commits it to its own outbox (`on_mail` in `inbox.rs`). A message carries its callback's arguments, here the whole order. Neither end's confinement is consulted.

**A fix.** The sender can ask the registrar where the receiver is, and send only there, as [the other bugs of mail](stale-mail-route.md) need too. Forwarding by a shard that the receiver has left has the same flaw. The test looks at committed rows, and not at logs.

**Test.** `known_bug_no_site_outside_a_confinement_stores_its_objects_messages`, in the simulator's stories.
