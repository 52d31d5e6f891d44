# A deploy that changed only an answer's order did not reach its watches

A model found it while listing known bugs, in [the fix for hash maps](watch-repeats-version-with-hash-map.md). A ranking that a deploy reversed stayed as it was until the next write.

**Cause.** Nodes and clients compared two answers for one version without their order.

**Fix.** Only compiled-in code has hash maps, so a node compares a deployed class's answers by their bytes. Clients take a version that one connection repeats, since its node has made that comparison.

**What is left.** A new order is still missed if it comes with a new connection, as it does for a compiled-in class, and by clients of 0.3. There a client cannot tell it from a hash map's.

**Tests.** `a_deploy_that_changes_only_the_order_of_an_answer_reaches_its_watches`, and "a watch takes a new order that its socket brings for the same version".
