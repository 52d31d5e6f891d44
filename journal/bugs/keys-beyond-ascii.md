# Neither client could send an idempotency key beyond ASCII

A lead of the second model tester of the clients, about the Rust client. The TypeScript client had it too.

**How it showed.** `call_once("é", ..)` failed, though a node takes any UTF-8 and the manual speaks of such keys. In TypeScript, `key: "é"` got 400 `bad_header`. By reading, a key beyond Latin-1 was a `TypeError`, and `"Ã©"` was sent as the key `é`.

**Cause.** `http` 1.6 makes a header from a `&str` only if it is ASCII. `fetch` sends each character as one byte.

**Fix.** Both send the key's UTF-8 bytes. TypeScript still refuses a lone surrogate, since its encoder would make one key of them all.

**Tests.** `the_rust_client_takes_keys_beyond_ascii`, and "a key beyond ASCII is the same key as in UTF-8 over plain HTTP". Both use real nodes.

**Cost.** A TypeScript program that encoded its keys' bytes as Latin-1 itself now sends other keys, and should stop doing so.
