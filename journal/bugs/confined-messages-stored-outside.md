# Messages between confined objects are stored outside their sites

Covers `operator/confined-messages-stored-outside`. Found by the model tester of the operator's tools.

**How it showed.** Five sites are in Europe and five in America, with no fault. A sale's queue and seat map, an order and a cart have plain ids, and are confined to Europe before their first writes. After ordinary checkouts, the cards of 8 orders of 8 were in the clear in `data/` of all five American nodes, in 2 runs of 2. In one they were still there after 90 s. With ids that end in a European site's name they were on the European disks only.

**Cause.** Mail with no learned route goes to the receiver's registrar (`dispatch` in `tasks/mail.rs`). That does not relay it, but commits it to its own outbox (`on_mail` in `inbox.rs`). A message carries its callback's arguments, here the whole order. Neither end's confinement is consulted.

**Fix.** Mail waits in its sender's shard until a shard [answers for the receiver](../addressing-mail.md), and goes only there. A shard that the receiver has left asks in the same way. No answer is kept for later mail, and each follows a roll call, so a message sent after a confinement has returned cannot go to where the object was before. It takes effect with `finish-upgrade`.

**Still so.** A message that was sent before the order may reach the old shard. The first message to an id that does not exist goes to its registrar, where the object is born. The tests look at committed rows, and the tester's script at whole disks.

**Tests.** `no_site_outside_a_confinement_stores_its_objects_messages` and `a_shard_that_an_object_has_left_for_its_confinement_stores_none_of_its_later_messages`, in `stories/mail_routes.rs`.
