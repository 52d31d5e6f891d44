# A handler's overflow wrapped in a release build

Report: `libraries/handler-overflow-wraps`. Found by the model tester of libraries.

## How it showed

A method took 2 from a `u64` of 1. Under `cargo test` and `cargo run -- dev` that is a panic, which undoes the turn. Built with `--release`, it answered 200
and stored 18446744073709551615.

## Cause

Cargo's release profile has no overflow checks, and neither `roost new` nor Roost's own workspace turned them on.

## Fix

Both now do. That does not reach crates that exist already, and a library cannot set its user's profile. So `#[class]` puts `|number| number + 1` in the tenant's
crate, and every command calls it with 255 before it does anything else. If that returns, the command exits and prints the two lines to add.
The SDK also refuses to compile with `panic = "abort"`, under which any panic of a handler would end its node.

## Tests

`overflow` in `roost-cli`. Tests are built with checks, so its wrapping class is written by hand.

## What was weighed and dropped

- `cfg(overflow_checks)` would refuse at compile time, but is not stable.
- Having the macro rewrite `+` and `-` would miss every function outside the `impl` block.
- A warning at start would leave the wrong number committed.
- Checks for the classes' crates alone would miss a tenant's own libraries. It would also ship the core with other arithmetic than every test runs.

## Cost

- An existing crate must add two lines before its release build runs.
- Roost's own code has the checks in a release too, so an overflow in the core now ends the node where it wrapped. Their cost in speed was not measured.
- Only crates that define a class are tried. A profile that turns the checks off again for some other crate goes unseen.
