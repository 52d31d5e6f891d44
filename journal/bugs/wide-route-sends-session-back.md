# A route over 33 objects makes the TypeScript client read behind its write

**Open.** A model tester found it, on real processes of a build of 0.6.0. 0.5.0 keeps no session for routes at all.

**How to show it.** Begin a purchase, and let an answer with `seen=more` arrive. Have a route read the object at version N, but hold its answer until the purchase has been confirmed at N+1. A snapshot then gave N in 14 rounds of 20, and never with 32 objects.

**Cause.** `Session.#raise` drops the version of an earlier era if the object has no entry, so the new era's lower one becomes the floor. The Rust client keeps such versions.
