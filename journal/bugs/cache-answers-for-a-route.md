# A cache answered for a route, even with another user's answer

A model tester of the gateways found it.

**How it showed.** Behind an nginx that overrode `no-store`, Bob got Ann's answer from before his purchase.

**Cause.** A cache replays `Roost-Time` and an error's form, which were a route's only signs.

**Fix.** Each request has a new word in its query, which the answer must echo: see [routes-like-calls](../routes-like-calls.md).

**Cost.** No cache answers Roost's clients for a route, even if its handler allows that.

**Tests.** "a cache's answer is none" in the TypeScript client, and `a_routes_answer_needs_the_echo_whatever_else_it_has_and_whatever_a_refusal_lacks`.
