# A TypeScript watch answered for other arguments

Covers `edge-leads/ts-watch-follows-changed-arguments`. Found by the model tester of the edge's leads.

**How it showed.** A watch of seat 1 gave the state of seat 2 once its caller changed the object that it had passed, even hours later at a failover.

**Cause.** The watch kept the caller's object and wrote it anew for each connection. `watch` was a generator, so even its first line ran only at the first `next`.

**Fix.** `watch` is a plain method that writes the arguments at once, into the same `Call` that its reads and its frames use. The Rust client already did so.

**Test.** "a watch keeps the arguments that it was given", which failed before.

**Cost.** Bad arguments now throw from `watch` itself, not from the first `next`.
