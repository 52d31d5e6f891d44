# A dependency's feature of serde_json changed fingerprints and arguments

Found by a model tester. Cargo shares features across a build, and a node is built with its app's dependencies.

| Feature | What it did |
|---|---|
| `arbitrary_precision` | A visitor is shown a fraction as a map, so a write with `19.5` had another fingerprint. Its repeat after a deploy got `key_reused` and `not_applied`, and an effect with a fraction got another key. A number counted as a level of nesting, and `1e999` could be stored, which no other build reads. |
| `preserve_order` | A `Value` that was made from a `HashMap` gave 18 different arguments in 20 equal turns. The tester read that this changes effects' keys. It does so only in chains from before wire 5, and for a set of such values, since a fingerprint ignores the order of members. |
| `float_roundtrip`, `raw_value`, `std`, `alloc` | Nothing: the SDK has them on. |
| `unbounded_depth` | Nothing: it adds a method that nodes never call. |

**Options.**

| Option | Why not |
|---|---|
| Refuse to start with either feature, as without overflow checks | An app cannot turn off what its dependency turns on, so it could not upgrade. |
| Know serde_json's private name for a number in the visitor | A client's object with that member would pass for a number, and `1e999` would still differ. |
| A private copy of serde_json | The app's `Value` and `RawValue` work only with the serde_json that they come from. |
| **Walk the text ourselves** | Chosen. Only strings and `f64`s are left to serde_json, and no feature changes those. |

The fingerprint moved into the SDK, so that one small crate holds all that a feature can touch. `Ordered` sorts a `Value` if a probe finds that it keeps its order, and `lossless` knows a number
that comes as digits. A default build writes the same bytes as before.

**Check.** The old and new code gave the same two fingerprints for each of 3,000,000 generated texts, of which 1,163,116 were valid and the rest had been damaged.

| Best of 7, optimised, on a busy machine | Old | First try | Now |
|---|---|---|---|
| A hold's arguments | 153 ns | 235 ns | 140 ns |
| A string of 1 MiB | 186 µs | 966 µs | 183 µs |
| 150,000 integers | 1.9 ms | 7.5 ms, against 4.0 in that run | 1.6 ms |

The first try scanned strings a byte at a time, and parsed every integer as an `f64` too.

**Old records.** A build of 0.2.0 that had `arbitrary_precision` stored fingerprints of its own for calls with fractions. A repeat that matches no other way is now compared with that form too, which costs other calls nothing.
Its test has numbers that the released code gave with the feature on. The price is that a key which was first used with an object of the one member `$serde_json::private::Number` takes that number for a repeat.

**What stays.** With that feature serde itself cannot read a
fraction inside a flattened or untagged type. A node that was built with every feature
gave a repeat the answer that 0.2.0 had stored, and passed `roost demo`. The nodes' own tests were not run with the features.

**Tests.** `json_features.rs` and `the_fingerprints_that_release_0_2_0_stored_can_still_be_taken`, whose numbers the released code gave. `scripts/test-json-features` runs them with every feature on.
