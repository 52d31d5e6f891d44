# While a node was down, a second deploy's trial node deleted what the first had written

Found by a model tester of the SDK's fixes, on real processes of 9046093.

- **How it showed.** One of five nodes was killed. The other four went from no expiry to 1 h, and carts were written. 12 s later their node alone tried 10 s. A keyed refusal, or a message that only
  reads, deleted a cart at once. Shown 2 of 2. When the node died after 1 h was everywhere, none was lost. It was not run on d031bd6, where such turns renew the object.
- **A second trigger,** which the tester saw by reading: every node has a short span, one goes down, the rest get a longer span or none, and one of them is rolled back. It deleted what the longer span had written.
- **Cause.** The shard's note said when a change began, but not which. The third build took all that was written since the second began for its own. After a rollback the note still had the short span.
- **Fix.** A write records its build's span, and the note keeps the longest that a leader has had: see [the rule](../spans-that-cannot-be-early.md), with its options and costs.
  The record alone would not do for the rollback, since a build with no expiry keeps none.
- **Tests.** In `lifetimes::trials` of `roost-sim`: `a_second_trial_keeps_what_the_first_wrote` and `one_node_that_is_rolled_back_keeps_what_a_longer_span_wrote`.
