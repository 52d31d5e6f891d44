# A user stayed present after a deploy closed the join to users

Found by a model tester of streams, with the TypeScript client.

**How it showed.** New attendances got 403, but one that was open over a WebSocket was still present and `current` a minute later. Over server-sent events it ended in 4 s.

**Cause.** Each transport decided for itself when to check the caller's right. A socket did so only when a watch had news, and a visit never has any.

**Fix.** `Watching` checks the right in every look, and [both transports](../watches-carry-proofs.md) get a look every 3 s. That costs one comparison of revisions a look.

**Test.** `a_deploy_that_closes_a_join_to_users_makes_those_who_attend_leave`.
