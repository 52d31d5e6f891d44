# A secret showed if it was encoded, cut, replaced or logged from Rust

A model listed it by reading. A test on real nodes showed a replaced value, plain and encoded.

**Cause.** Only a present value was sought, whole, as it is or in JSON, and only in `console` lines and failures' details.

**Fix.** One list of masks is made for each set of secrets, when it is first needed.

| Case | Now |
|---|---|
| Encoded | URLs, forms, hexadecimal, Rust's `{:?}`, and base64 at each of its three offsets, as in a `Basic` header |
| Cut by a limit | A text that ends in the limit's mark is searched for a secret's start |
| Replaced or removed | A node keeps the last 128 in memory, to mask only. To store them would keep what an operator has removed |
| Logged from Rust | The node's log is masked on the thread that runs the handler or the method |
| A refusal's code | Masked if nothing awaits it. An awaited one steers the app |
| A complaint about a message's arguments | Masked though a callback waits, since it is kept. This has no test |
| Returned | No bug: it is the app's own answer |

**What stays.** No list has every encoding. A node that restarts forgets replaced values. A spawned task has no secrets, and a Rust method's lines are not left out while its node has yet to read them, since the node's own lines share that log.

**Cost.** A logged text is searched for up to 14 forms of each secret. That was not timed. A secret that is a common word is masked in the node's own lines during a handler too.

**Tests.** `a_secret_is_hidden_though_it_is_encoded_or_has_been_replaced`, and those in `secret_forms.rs`, `secrets.rs` and `node_log.rs`.
