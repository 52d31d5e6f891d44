# The last node with a short span deleted what a build with none wrote

Found by a model tester of [the rule for spans](../spans-that-cannot-be-early.md). d031bd6 does the same.

**How it showed.** All nodes have a span of 10 s. Four get a build with none, which writes a cart. Moved to the fifth, it was deleted in 3 runs of 3.

**Cause.** An agreement had no date. A running node never withdrew it, so it went on applying the old span to writes that a later build had made.

**Fix.** An agreement is dated by the ledger's last change of any node's spans, and speaks only of writes before that. A later write that recorded a longer span keeps it on every node.
While a shard's spans are changing, a build with no expiry records "for ever". Nodes read the ledger on, every 25 s or so, so that a deploy that is taken back ends in a new agreement, and what it wrote expires again.

**Set aside.**
- Withdrawing the agreement when the ledger changes. A node that is slow to ask would still delete, so it is a race and no rule.
- Honouring every longer record. Then no shortened span would ever reach the objects that were written during some earlier deploy.
- Dating the agreement by the node's own clock as it learns of it. Every restart would then look like a new agreement, and start a walk of all objects.

**Cost,** not measured. During a deploy that changes any span, and until a new shard hears of the agreement, each write of every class writes one small row more. Adding a node starts a background walk of the objects, if any class expires.
The last old node still applies its own span to objects that the new build has not written, as it would have before the deploy.

**Tests.** `the_last_node_with_a_short_span_keeps_what_a_longer_one_wrote`, which fails without the fix, and `what_a_longer_span_wrote_expires_once_its_deploy_is_taken_back`.
