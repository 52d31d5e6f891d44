# An edge handler's errors had no `status` or `version`

A lead of the second model tester of the clients.

**How it showed.** A refusal that a handler passed on with `?` came as `{code, detail, retryable, outcome}`. The same refusal of a direct call, and the manual's example, also have `status` and `version`. So a client had no
version to send as `Roost-Min-Version`. The OpenAPI schema of errors lacked both too.

**Cause.** The SDK has its own `Problem`, which skipped `status` and had no `version`.

**Fix.** It has both, and the node fills in the version of the object that refused. `World` gives none.

**Test.** `a_refusal_that_a_handler_passes_on_has_its_status_and_version` compares the two bodies.

**Cost.** Code that builds a `Problem` by naming every field must add `version: None`.
