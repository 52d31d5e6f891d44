# `cargo update` broke every tenant's build

A lead of the model tester of libraries.

**How it showed.** `lsm-tree` 3.1.10 asks for `sfa ~1.0.0`, and does not compile against 1.0.1, which added a variant to an enum that it matches. An empty crate with that one dependency fails.
`roost new` copies our lock file, so a new app built until its owner ran `cargo update`.

**Fix.** `roost-node` asks for exactly `sfa` 1.0.0, which every build that uses it then gets. It costs nothing.

**Test.** None in CI, where it would depend on what the registry holds that day. `cargo update -p sfa` now leaves the version alone.
