# In a trial, a keyed refusal on an older node counted as a write after the deploy

Found by a model tester of the SDK's fixes, on real processes of 9046093.

- **How it showed.** Five healthy nodes, upgrade finished. One tried a build that adds `expire_after` of 10 s. A cart that was 24 s old refused a keyed call on another node, and was moved to the trial node.
  12 s later it was gone, though nothing had written it. Shown 2 of 2. Without the refusal it was kept. d031bd6 loses the cart after the move alone.
- **Cause.** A build with no expiry keeps no time of the last write, so the object's clock stood in, and the refusal had moved that past the start of the deploy.
  "A later time is never too early" was a wrong guess: here a later time chose the shorter span.
- **Fix.** A time no longer proves a write. Only a write's own record of its span does: see [the rule](../spans-that-cannot-be-early.md), with its options and costs.
- **Test.** `lifetimes::trials::a_refusal_on_another_node_is_no_write_of_the_trial` in `roost-sim`.
