# The Rust client read one double in eight as another

Covers `clients/rust-floats-change`. Found by the model tester of the clients.

**How it showed.** 3.8841428571428573 was read as 3.884142857142858, so a `cas` of what had just been read was refused for ever.

**Cause.** `serde_json` is exact only with `float_roundtrip`. The SDK turned that on and the client did not. Cargo merges features across a workspace, so no test could see it.

**Fix.** The client turns it on itself.

**Test.** `doubles_are_exact_without_the_rest_of_the_workspace` asks `cargo tree` what a program gets that depends on the client alone. It failed before.
A test that reads a double passes either way, and building a crate outside the workspace takes minutes. The tester's script does build one, and went from 24 of 200 changed to none.

**Cost.** `serde_json` reads doubles more slowly with the feature. It was not measured.
