# A refused sign-in passed for the called object's refusal

Found by the second model tester of the clients, at 22628a9 and d031bd6. It needs no fault.

**How it showed.** A TypeScript `token()` signed in by a call of Roost, to a register at version 50, and was refused once. `hall.attempt("hold")` returned `{ok: false, code: "mismatch"}`, which is no refusal of a hall.
After a good sign-in, every snapshot read and new watch of the hall threw the final 422 `no_such_version: the object is only at version 2`. That lasted until the hall's version passed the register's.
A `token()` that wrapped the error in a plain `Error` had no trouble.

**Cause.** The client took any `RoostError` that came out of a send for that send's reply, and filed its version under the called object.

**Fix.** `foreign` wraps a `RoostError` wherever the caller's code can hand one in. The wrapper has status 0, the code `interrupted`, an unknown outcome and no version.

| Way in | Before |
|---|---|
| `token`, for a call or a watch | As above |
| A signal's reason, as when one refusal aborts its sibling calls | The same, and worse: a write in flight was reported as refused and `not_applied` |
| `onStatus` | Its version became the watched object's floor |
| `fetch` | Right: what it throws was already wrapped as `unanswered` |

The Rust client runs no callback of its user's: its token is a string, and a watch's status is read, not called back.

**Tests.** `clients/typescript/test/foreign-errors.test.ts`. All four failed before.

**Cost.** A program that reads a sign-in's code from the outer call's error must now read `error.cause`.
