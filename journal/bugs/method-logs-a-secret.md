# A secret that a route passed to a method was in that method's log

**Found by** a model tester of releases, by reading. A test then showed it on real nodes.

**How it showed.** `roost tail` printed `looking with sk_live`, and the same value in the method's error.

**Cause.** Only the secrets that a handler may read were hidden, and a method may read none.

**Fix.** Every method runs with its tenant's secrets as ones to hide, which it still cannot read. That covers its lines and its panic, in Rust too.
A method cannot wait for the secrets, so a node that has yet to read the latest leaves the whole text out.

**Cost.** A lookup for each turn, and two if its tenant has secrets, which was not timed. Lines are lost just after a start or a change of a secret, and for as long as the secrets are then out of reach.

**What is left.** A value that an object has stored is no longer hidden once the secret has been replaced [and the node has restarted](secret-shows-in-other-forms.md).

**Test.** `a_secret_that_a_route_passes_to_a_method_is_hidden_in_its_lines_and_its_failure`, which failed before the fix. No test has a Rust method.
