# A client read behind its own write, if either went by a route

A model tester of the gateways found it.

**How it showed.** A snapshot lacked the write that had just been confirmed, in over 90 rounds of 100 each way.

**Cause.** A route's answer named no object or version.

**Fix.** It names them, and both clients keep and check them: see [routes-like-calls](../routes-like-calls.md).

**Cost.** A route's snapshot that is behind runs twice. A request that may write reads no copies.

**Tests.** `route_sessions` in `roost-node`, and the tests of sessions in the TypeScript client's `routes.test.ts`.
