# A `World`'s routes answered otherwise than a cluster's

Seen by a model tester, whose part was TypeScript apps.

**How it showed.** A route whose call is answered after an effect got 409 with `not_applied`, though its turn had committed. And a route could call the id `""`.

**Cause.** A route's calls took a short way into the `World`, with no check of the id and no way to wait.

**Fix.** Both are checked as a gateway does. In TypeScript a request now settles once the test has ended the effect, as a call does. Commands also keep their order while a request's body is read, or the test's next step would overtake it.
Rust's `World::request` blocks, so no effect can end meanwhile. It gives what a cluster gives for a slow effect: 503, with the outcome `unknown`.

**Tests.** The last two of `answers.test.ts`, and `a_rust_worlds_route_does_not_deny_a_write_whose_answer_is_still_to_come`.
