# A route over 33 objects made the TypeScript client read behind its write

A model tester found it, on real processes of a build of 0.6.0.

**How it showed.** Begin a purchase, and let an answer with `seen=more` arrive. Have a route read the object at version N, but hold its answer until the purchase has been confirmed at N+1. A snapshot then gave N in 14 rounds of 20, and never with 32 objects.

**Cause.** The session dropped the version of an earlier era if the object had no entry, so the new era's lower one became the floor.

**Fix.** As in the Rust client, every version is kept. An entry also has the era of its latest request, and is a floor only in that era.

**Cost.** One more number for each remembered object.

**Test.** "a write that was under way beside a wide route stays in the session", in `routes.test.ts`.
