# After a 503, a waiting room's answer passed for a route's

A model tester of the gateways found it.

**How it showed.** Both clients reported a purchase that nginx had answered.

**Cause.** A client that missed `Roost-Time` asked for a refusal, and took one without `Roost-Timed` for a sign of release 0.4.0. Only a 4xx had that header.

**Fix.** That guess is deleted, and a route's answer needs the echo: see [routes-like-calls](../routes-like-calls.md). Every error has the header, for clients of 0.5.0.

**Cost.** Routes fail behind a proxy that drops `Content-Type`.

**Tests.** `a_routes_answer_needs_the_echo_whatever_else_it_has_and_whatever_a_refusal_lacks`, and "a proxy's page is no answer" in the TypeScript client.
