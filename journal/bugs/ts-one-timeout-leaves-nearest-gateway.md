# One 503 moved a TypeScript client to a far gateway for good

Found by the second model tester of the clients, at 22628a9 and d031bd6, in 2 runs of 2.

**How it showed.** The gateways were nyc1 and lon1. The ocean was cut for 5 s, and the client read one London object. nyc1 never failed. A minute after healing the client still used lon1, and a write of a
New York object took 95 ms where it had taken 11 (101 and 11 in a rerun). Without that read it stayed at nyc1. A restart of the nearest node, or a stalled watch, had the same effect.

**Cause.** Any retryable error moved the client's one index on, and nothing moved it back.

**Fix.** Once nothing has failed for 10 s, a call asks the nearer gateways for `/healthz` in the background, and later calls go by the nearest that is healthy. There is no timer, so an idle client sends nothing.

**Not taken.**
- Moving only the failed call, as the Rust client does after a 503. A gateway that is cut off from its cluster would then cost every call 5 s, where today it costs one.
- Asking every 2 s, as the Rust client does. All calls share the index here, so a call that needs the third gateway, and waits 5 s at each, would be sent back to the first for ever.

The Rust client, by reading, has no such bug: each call starts from the top of its list, and a gateway that failed is pardoned by a probe.

**Tests.** `clients/typescript/test/failback.test.ts`. The last one guards against the second option.

**Cost.** Calls still go the long way while the fault lasts, and for 10 s after. A client that is away from its first gateway sends up to 16 probes every 10 s. A gateway that is healthy but fails calls is tried again every 10 s.
