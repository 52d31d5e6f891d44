# A trusted call is taken for a repeat of the user's own

A model tester found it, on real processes of a build of 0.6.0. 0.5.0 does not have it.

**How to show it.** With no deploy, have a route make one call twice under one key, as the user and then trusted. It answers 200, and one seat is sold, not two. Or let the user make the call directly and be refused: the route's trusted call then gets that refusal, and never runs.

**Cause.** `recall_with_other_rights` in `dedup/keys.rs` takes any record with the same fingerprint, even that of a direct call, of another request or of the same code.

**Fix.** A record under the other name counts only if it is of the same request and other code. See [the change that brought it](trusting-a-call-applies-it-twice.md).

**Test.** `a_trusted_call_is_no_repeat_of_its_users_own`.
