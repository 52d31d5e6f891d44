# The repeat of a keyed request to an edge handler denied that it had applied

Found in this round by a model tester of the clients, and reported as `edge-keyed-repeat-not-applied`.

**How it showed.** A handler read one object and then wrote another under the request's key. The first try applied. The repeat failed at the read, and said `not_applied`. A client that believed it would order again.

**Cause.** The outcome counted only the writes of this run.

**Fix.** Any error of a handler is `unknown` if its request is unsafe and has an `Idempotency-Key`.

Two exceptions were tried, to keep `not_applied` for a refusal that an object keeps under the key, and model testers of the fix broke both. Counting any such refusal fails for a handler that tolerates one and
goes on (`keyed-repeat-after-tolerated-refusal`). Counting only the one that ends the request fails for a handler that branches on what its first send wrote (`keyed-repeat-other-path`). A refusal speaks for one write, never for a request.

The report was of a 503, and the first idea was to treat only retryable errors so, as the node does for its own. A final one is worse: the first try takes the last seat, and the repeat's own check says "sold out, not applied".

**Test.** `a_keyed_repeat_that_fails_before_its_write_does_not_deny_that_it_applied`, which has those cases.

**Keys from the path or the body** at first got no such care, since nothing shows that such a request may be a repeat. A model tester of histories showed the harm. Nothing shows that it is *not* one either, so now every error of a `PUT` or `DELETE`
is `unknown`, and every final one of a `POST`. A retryable error of a `POST` with no key stays `not_applied`: without that, the Rust client could no longer retry such a request after a 429. The test is `nor_does_a_repeat_that_fails_before_any_write`.

**Cost.** A keyed request with a bad body, or whose one write is refused, now says `unknown`, where `not_applied` was true.
