# A slow `token()` outlasted the timeout, and the write was then sent

Covers `edge-leads/ts-token-outlasts-timeout`. Found by the model tester of the edge's leads.

**How it showed.** With a timeout of 1 s and a token that took 3 s, a write left 2 s late, was given up at once, and applied. A token that never came hung the call.

**Cause.** The token was awaited with no limit, and the deadline was checked only before a pause.

**Fix.** The wait ends at the deadline or the signal, and the deadline is checked again just before each send. A call that was never sent is `not_applied`. A watch asks again.

**Test.** The first two tests of `slowness.test.ts`, which failed before.

**Cost.** A timer for each call whose token is a promise. A sign-in that takes longer than `timeoutMs` now fails the call.
