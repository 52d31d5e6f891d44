# A route that had charged a card said `not_applied`

A model tester of the gateways found it.

**How it showed.** A route charged by `fetch`, and its sale then got a 503. The Rust client sent the request again, and the bank made two charges.

**Cause.** The outcome counted only writes to objects.

**Fix.** The sandbox counts each `fetch` with an unsafe method as a write that nothing refutes. No node can see what Rust code does, so a compiled-in route that may write counts as having done so, unless it is marked `self_contained`.

**Options.** A method by which Rust handlers report such a step would alone leave the default wrong. It exists, for marked routes.

**Cost.** A `POST` with no key to an unmarked Rust route is not repeated after its calls' 429 or 503.

**Tests.** `a_route_that_has_sent_a_bank_a_write_does_not_say_that_nothing_was_applied` and `a_handler_that_may_have_charged_a_card_does_not_say_that_nothing_was_applied`.
