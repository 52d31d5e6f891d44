# A body that a route passed on arrived empty

Found by a model tester, whose part was TypeScript apps.

**How it showed.** `fetch(url, request)` sent an order with no body, and `new Response(answer.body)` answered 200 with nothing.

**Cause.** The SDK's `Request` and `Response` had no `body`, and `undefined` means that there is none.

**Fix.** The host adds the property after it has run a bundle, so deployed apps get it. It is a `Uint8Array`, which every SDK already takes as a body.
Libraries test `if (response.body)` and then read a stream, where they used to fall back on `text()`. So it also has a reader, with one chunk. It can be assigned, as some routers do.

Reading for other ignored inputs found `redirect`, `integrity` and a listener's `signal`. The SDK now honours each or throws, which needs a new deploy.

**Tests.** The first cases of `web.test.ts`, and `a_redirect_fails_a_fetch_that_asked_to_follow_it`. We also ran the tester's script with 0.3.0's SDK on the new node.
