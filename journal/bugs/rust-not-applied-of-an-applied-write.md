# The Rust client said `NotApplied` of writes that had applied

Covers `clients/rust-request-put-not-applied` and `clients/rust-call-once-socket-outcome`. Found by the model tester of the clients.

**How it showed.** A `PUT` to an edge route took a seat, lost its answer, was repeated, and ended as `taken` and `NotApplied`. And a repeated `call_once` whose
WebSocket handshake met a lapsed token was `NotApplied`, although the first had applied.

**Cause.** Both took an error for the answer recorded under the key. Only an object records one. An edge route runs again, and a handshake has no key at all.

**Fix.** One rule: after an attempt in doubt, or under the caller's own key, only an object's refusal clears `Unknown`. Nothing clears it for `request`.

The TypeScript client trusted the node's outcome under a caller's `key`, such as that of a 403 after rights had changed. It now keeps the same rule.
Both clients also took a proxy's 409 for a refusal, and no longer do.

**A wrong idea.** Making `refusal()` empty whenever the outcome is unknown looked safer. The `roost` command needs the code of `overtaken` after a repeat, so it stays.
`request` still repeats a `PUT`, as HTTP allows, and a handler that passes the key on applies it once.

**Test.** `tests/client/outcomes.rs` and the last two tests of `inputs.test.ts`, which all failed before.

**Cost.** Under a caller's key, errors such as `bad_arguments` and `forbidden` are now `Unknown`.
