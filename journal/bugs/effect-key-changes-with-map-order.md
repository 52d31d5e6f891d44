# After a restore, an effect with a `HashMap` in its arguments runs under another key

Covers `tenant/effect-key-changes-with-map-order`, found by the model tester of tenants' code.

**How it showed.** A timer that was pending at an export ran a charge from stored state in both clusters. For 16 to 19 objects of 20 the keys differed, and for
none with a `BTreeMap`.

**Cause.** The key hashed the arguments' bytes (`rows/lineage.rs`), and a `HashMap` or a `HashSet` is written in a random order.

**Fix.** It has two parts, since each misses something.

- The SDK sorts a `HashMap` or a `HashSet` with a random hasher as it writes any argument (`ordered.rs`). Those never had a stable key, and all other bytes are as
  before, so this needs no new format and mends old chains too. It also gives an edge handler's repeated call with a set the same fingerprint.
- A map that is flattened, or is all of a tagged variant, reaches a serializer as loose members. So a chain that begins after `finish-upgrade` is marked, in the last 32 bits of each name,
  and its effects are named by the fingerprint that ignores the order of members. Unmarked chains keep the old hash for ever.

**Tried, and dropped.** Sorting sets where a schema shows them: an effect need not have a schema. Sorting every array would give different effects one key, and
sorting tables with a fixed hasher would change keys that an older export relies on. A flag beside the name would have changed every stored task.

**What stays.** A list that a handler collects from a table, and the order in which it sends to one receiver, are the handler's own. A set is known by its type's
name, which Rust does not promise to keep, so a test pins it. One old chain in 2^32 bears the mark by chance.

**Cost.** A key has 96 bits that vary, not 128. An effect's arguments are parsed once more, and tables are sorted. Neither was measured.

**Tests.** `an_effect_with_equal_arguments_keeps_its_key_after_a_restore` has a flattened map and a set, so it fails without either part. Unit tests pin the old bytes and keys.

**A later attempt, which failed.** One turn's equal messages were numbered in the order of their arguments, not of their sending. That mended the story with a `HashSet`. But it changed 20 keys of 20 for a handler that sends in a steady order,
with a random id in each message, which follows the manual and works today. One run cannot show whether the order or the arguments will be the same next time, so the change was undone.
`effects_keep_their_keys_though_the_messages_that_led_to_them_carry_random_ids` now guards that. Counting equal effects at the receiver would serve both, but needs a row for each effect that outlasts deletes, and was not built.
The list from a hash table has a `known_bug_` story beside it.
