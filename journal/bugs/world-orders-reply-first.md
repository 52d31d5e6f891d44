# `World` runs a reply's callback before the same turn's messages, and a cluster after them

**Open.** Covers `tenant/world-orders-reply-first`, found by the model tester of tenants' code.

**How it showed.** The turn that answered an `ask` also sent the asker a message, which relied on what the callback stored. The test in a `World` passed. On a
cluster the message ran first, and was refused for good.

**Cause.** `World` calls the callback directly, and queues the messages. A cluster queues the messages and then the reply on one channel.

**Elsewhere, by reading.** `World` runs timers that are due together by name, where a cluster goes by when they were set, and retries waiting work at once after
`retire`.

**A fix.** Change `World`, since live programs rely on the order that a cluster has.

**Test.** `known_bug_a_world_orders_a_reply_and_a_message_as_a_cluster_does` runs one app in both.
