# The repeat of a write that had applied was told that it had not

**Found by** three model testers apart, of purchases, releases and histories: `repeat-after-deploy-says-not-applied`, `applied-repeat-says-not-applied` and `keyed-repeat-after-rollback-says-not-applied`.

**How it showed.** A keyed write applied, a deploy changed its method or removed its route, and the repeat got 403, 404, 409 or 422 with `not_applied`. A caller who believes that pays again.

**Cause.** The gateway judged by today's code, before anyone had looked at the key. And it kept a list of the errors that are in doubt, to which each feature should have added.

**Fix.** The list is gone. Under a key, every error that does not come from the object is `unknown`. I first meant to except requests that cannot be read, since no send of those can have applied. But a proxy can cut a repeat's body short.

**Cost.** A first try that is forbidden or malformed now says `unknown` too, where `not_applied` was true. The clients do not turn that back, since a proxy may have repeated even their first try.

**Tests.** `outcomes` in `roost-node` has the table of errors, over HTTP/1.1, HTTP/2, sockets and routes.
