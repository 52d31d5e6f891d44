# `World` ran a reply's callback before the same turn's messages, and a cluster after them

Report: `tenant/world-orders-reply-first`. Found by the model tester of tenants' code.

- **How it showed.** The turn that answered an `ask` also sent the asker a message, which relied on what the callback stored. The test in a `World` passed. On a cluster the message ran first, and was refused for good.
- **Cause.** `World` called the callback directly, and queued the messages.
- **Fix.** Replies join the queue of messages, and pass only those that a failed one holds up. It is `World` that changed, since live programs rely on a cluster's order.
- **The same elsewhere.** Timers that are due together now run in the order in which they were set, not by name. Expiry follows the deployed build, not the one that wrote the object.
- **Tests.** In `roost-sim`, `a_world_orders_a_reply_and_a_message_as_a_cluster_does` and `a_world_orders_timers_that_are_due_together_as_a_cluster_does` run one app in both.
  `a_world_applies_a_deploys_expiry_to_objects_that_exist` has the expiry.
- **Left as it is.** After `retire`, a `World` tries waiting work at once, and a cluster at its next backoff. A cluster's restart does the same, so it is an order that a cluster can have.
- **Cost.** A tenant's test that relied on the wrong order now fails, as its program does.
