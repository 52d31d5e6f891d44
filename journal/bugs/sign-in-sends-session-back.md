# A visitor buys by a route, signs in, and reads behind the purchase

A model tester found it, on real processes of a build of 0.6.0. 0.5.0 has it too.

**How to show it.** The client's `token` function gives a visitor's token for a purchase by a route, and a user's afterwards. A direct snapshot just then lacked the purchase in 19 rounds of 20, and never for a user who was signed in throughout.

**Cause.** `seen=hidden` keeps only routes from copies. It assumes that the caller can never call the object directly, but a token can change.

**Fix.** If the token changes within 3 s of such an answer, or while its request is under way, the session treats it as one that had too many objects to name. A snapshot that was already asked of a copy is asked again of the owner. The Rust client's token never changes.

To read owners after every `hidden` answer would be simpler, but it takes a whole crowd of visitors off the copies.

**Cost.** After such a change, the client's first read of each object goes to its owner.

**Tests.** "a user who signs in before a route's answer reads its hidden objects from owners", and its twin for after.
