# The TypeScript client retried a write in another tenant

Found by a model tester, on real processes.

**How it showed.** Two tenants differed only by audience. An answer was lost, the user changed workspace, and both tenants were charged.

**Cause.** The client took two tokens for one caller's without comparing `aud`.

**Fix.** It compares that too. It costs nothing.

**Test.** "a write that may have applied is never retried as another caller".
