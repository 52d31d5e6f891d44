# A visitor buys by a route, signs in, and reads behind the purchase

**Open.** A model tester found it, on real processes of a build of 0.6.0. 0.5.0 has it too.

**How to show it.** The client's `token` function gives a visitor's token for a purchase by a route, and a user's afterwards. A direct snapshot just then lacked the purchase in 19 rounds of 20, and never for a user who was signed in throughout.

**Cause.** `seen=hidden` keeps only routes from copies. It assumes that the caller can never call the object directly, but a token can change.
