# After a restore, an effect with a `HashMap` in its arguments runs under another key

**Open.** Covers `tenant/effect-key-changes-with-map-order`, found by the model tester of tenants' code.

**How it showed.** A timer that was pending at an export ran a charge from stored state in both clusters. For 16 to 19 objects of 20 the keys differed, and for
none with a `BTreeMap`.

**Cause.** The key hashes the arguments' bytes (`rows/lineage.rs`), and a `HashMap` or a `HashSet` is written in a random order.

**A fix.** Sort members before hashing, and sets where a schema shows them. A new hash would charge again for every chain in an older export, so mark new
chains, and let old ones keep the old hash for ever. Dropping the arguments, or sorting every array, would give different effects one key.

**Test.** `known_bug_an_effect_with_equal_arguments_keeps_its_key_after_a_restore`. Its map has 100 entries, so that two orders never agree by chance. It holds
with one.
