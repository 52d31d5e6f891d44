# One added node with a trial build deleted the old objects that came to it

Found by a model tester of the SDK's fixes, on real processes of 9046093. A hole in the guard of 0423d2b; d031bd6 did the same, but promised otherwise nowhere.

- **How it showed.** Five nodes, upgrade finished, no fault. 40 carts of a class with no expiry were written at one site and left for 12 s. `roost add` gave the site a second node, which first started
  with a build that has `expire_after` of 10 s. Clients only read, for 15 s. The node took its share of the carts and deleted each on arrival: 19 of 40, all that it took. A rollback brought none back.
  Shown 2 of 2. When the node joined with the earlier build and changed afterwards, none was lost.
- **Cause.** A new shard has no note of spans, and got none without agreement. With no note the build's span applied, so the arrival's save set an alarm in the past.
- **Fix.** With no agreed span an object stays, unless a write recorded one: see [the rule](../spans-that-cannot-be-early.md), with its options and costs.
- **Test.** `lifetimes::trials::an_added_node_keeps_the_old_objects_that_come_to_it` in `roost-sim`.
