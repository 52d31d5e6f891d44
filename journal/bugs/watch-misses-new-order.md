# A deploy that changed only an answer's order did not reach its watches

A model found it while listing known bugs, in [the fix for hash maps](watch-repeats-version-with-hash-map.md). A ranking that a deploy reversed stayed as it was until the next write.

**Cause.** Nodes and clients compared two answers for one version without their order.

**Fix.** Only compiled-in code has hash maps, so a node compares a deployed class's answers by their bytes. Clients take a version that one connection repeats, since its node has made that comparison.

**The rest.** A new order was still missed if it came with a new connection, as it always does for a compiled-in class. Nobody can tell it from a hash set's there.
We had chosen to hide both, but a stale ranking is a wrong answer, and a repeated set is not. So the order of items now counts everywhere, and only that of members is ignored.
That costs a watch of a hash set one more update whenever its answer is worked out anew, as after a reconnect or a move. Each client's test that forbade this now holds only for members, and another asks for the new order.

**Tests.** `a_deploy_that_changes_only_the_order_of_an_answer_reaches_its_watches`, and "a watch takes a new order that its socket brings for the same version".
