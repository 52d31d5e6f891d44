# A TypeScript read was retried with an expired token

Found by a model tester of the fix for [retries as another caller](ts-retry-under-other-subject-applies-twice.md). No release has it.

- **How it showed.** A read got no answer, and `token` then gave a token under the tenant's next signing key. The retry kept the first one, which had expired, so the read or the new watch ended with 401.
- **Cause.** The client kept its caller whenever an outcome was `unknown`, as that of an unanswered read is too.
- **Fix.** Only a request with an idempotency key keeps its caller: a call or a deletion.
- **Test.** "an unanswered read takes any newer token, and a deletion does not".
- **Cost.** None.
