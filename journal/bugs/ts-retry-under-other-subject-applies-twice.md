# A TypeScript call applied twice if its retry had another subject's token

Found by a model tester of the clients. d031bd6 has it too.

- **How it showed.** `token` took turns among a server's subjects, as the manual suggests for more requests a second, and one answer was lost. One `add` of 1 left 2.
- **Cause.** The client asked `token` anew for each attempt. A key belongs to its caller, so the retry was a new write.
- **Fix.** Once an attempt is in doubt, a retry takes the new token only if it names the same caller. Otherwise it keeps the last one. If that has expired, the call ends as 401 with the outcome `unknown`.
  Always keeping the first token is simpler, but fails every call that is retried across an ordinary renewal.
- **Elsewhere.** The Rust client has one token for its whole life.
- **Tests.** `retry-tokens.test.ts`.
- **Cost.** A call in doubt across both a change of signing key and its token's expiry now ends as `unknown`. Tokens are decoded only on such retries. Not measured.
