# For a `HEAD`, a node's errors passed for the handler's answers

A model tester of the gateways found it.

**How it showed.** Of 250 requests, 148 resolved with a 429 that no handler had made.

**Cause.** An error was known by its body, and these have none.

**Fix.** The node puts that body after the echo, and both clients read it there.

**Options.** The type `application/problem+json` would also match a handler's own errors, and gives no code. To ask again by `GET` doubles the load just when a node refuses it.

**Cost.** An error of over 512 bytes loses its `detail`.

**Tests.** "a HEAD is sent again after a node's passing error" in the TypeScript client.
