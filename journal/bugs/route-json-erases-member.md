# A route that used `request.json()` erased a trial's member

Found by the model tester of releases.

**How it showed.** A trial added `note` to tickets. A client sent a whole ticket to a route of the live release, which passed `await request.json()` to a trial object. The answer was 200, and the stored note was gone.

**Cause.** Only a body that was read with a type was searched for members that the build lacks. The call's own type then trimmed the note.

**Options.**

- Refuse any request whose body has such a name. That is [the neighbouring bug](trial-stops-unrelated-routes.md) for every route with no declared body.
- Refuse a call from which the sandbox trims such a member. That misses a route that picks `{ seat }` out of the body, and all Rust routes.
- **Refuse a write if the body has a name that this very method takes in another build.** Chosen.

**Fix.** Each request has a `WriteGuard`, through which every call of either language passes. It holds the body until a type has read it.

**What remains.** A route with no declared body waits without need if its body has the name for another purpose, and it calls the method that gained it. Declaring the body ends that, and a `known_bug_` test in `route-members.test.ts` shows it.
No safe fix exists. Whether the name is for another purpose depends on what the newer route does with it, which the older one cannot know: it ignores the name either way. A body that is not JSON is not searched.

**Cost.** Each call from a route takes one more lock that nothing else wants, and looks up the build's gaps once more. Not timed.

**Test.** "a route that lacks a member never leaves it out of a write, however it reads its body", and the same for an argument. Both fail on 0.3.0.
