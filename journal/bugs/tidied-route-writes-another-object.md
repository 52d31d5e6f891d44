# Behind a proxy that tidies paths, a route wrote to another object

A model tester of the gateways found it.

**How it showed.** A write for the id `ann/../bob` went to `bob`.

**Cause.** The clients repeated only paths under `/v1/`.

**Fix.** They repeat a route's in its query, if it has an escaped slash, two slashes or a part of dots. `fetch` itself resolves dots and backslashes, so TypeScript refuses those.

**Cost.** Such a path is also refused behind a proxy that rewrites its start, unless that start is part of the gateway's URL.

**Tests.** `so_is_a_request_to_a_route`, and "a route's path is repeated" in the TypeScript client.

The table of promises, in `promises.test.ts`, then showed that a page's read never got that refusal, even by a call. Its preflight was refused first, so it tried until its time was up. A preflight now passes.
