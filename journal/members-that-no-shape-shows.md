# Members that no shape shows

Model testers found five losses and six stalls in [the guard on lacking members](members-that-a-build-lacks.md). They had three causes. Most of what this page describes was [later replaced](shapes-by-schema.md).

## The round trip sampled

It stopped after 256 tests, let one item speak for others with the same members, compared members only by their number, and took a default that keeps changing
for a sign that the member was read. Each let a value through unchecked. Now the comparison (`suspects.rs`) clears a member only on evidence: the shape reads it,
or every object of its kind writes it again. The rest are tested if they count, and whatever cannot be tested waits.

The value is written again with marks (`marked.rs`) for what serde knows and JSON drops. A skipped member shows that the type has it, and a map shows that its
names are keys. So output-only members need no test, and a member has one name whatever key it is under.

| Option | |
|---|---|
| Compare arrays by position | A `HashSet` comes back in another order |
| Test each member in a value cut down to it | Linear, but an untagged enum may read the cut value as another variant |
| Change all suspects at once | Proves only that all are ignored. Kept for the members around a suspect |
| A limit, past which the value waits | Chosen: 256 tests, or 16 MiB of reading if that is more |

## A retirement outlived its member's return

Two builds that differ inside a hidden type have one description, so no deploy tells the record that the member is back.

| Option | |
|---|---|
| End such retirements at every deploy | Old rows would wait again after each |
| Probe hidden types through the errors that serde builds | Nested and untagged types need a search, and a miss is a loss |
| Stamp each value with the retirements that it follows | No room in a row, and an export's count is another cluster's |
| The writer ends the retirement | A namesake in another variant, or a user's key, would end it at once, again and again |
| The writer notes the names beside the member, and the retirement spares such objects | Chosen (`returns.rs`). At 64 forms it ends altogether |

The writer waits until the note is in the configuration, which peers hear before they get the value. The same rule covers a visible name that one variant drops
and another takes, which we found by reading.

## The record of manifests could not say enough

Before `finish-upgrade` the record must change as it does on d031bd6. Two things get round that (`manifest_era.rs`).

- The list of changes still has every manifest, in order with the retirements. It tells which members came back, and which types once hid theirs. The second
  closes a misreading: a member that was renamed as its type gained `#[data]`.
- d031bd6 imports any retired path without a check. So an import of nothing else carries a note, or the retirement of a hidden member, through either release.

A new member of a strict untagged variant could also be misread before then, if it was retired or its type had no schema. A retired one is now taken out before the
row is read. With no schema, a value is not read if the type keeps more of it once one ignored member is gone.

## Also

A narrower integer key inside a tagged or flattened type was admitted, since schemars has one pattern for all widths. `#[data]` now probes each member's own type
and puts its keys in the schema. Tests: the two on the width of keys in `shape_details.rs`. It was found by reading.

The SDK does not round decimals: `Json` keeps every digit through a message, a reply and a row, as `passed_values.rs` shows. A `Value` holds a double by its nature.

## What is left

- A member that is retired before `finish-upgrade` and then written by a node of d031bd6 gets no note.
- An import brings the file's retirements of hidden members. They cover the importing cluster's earlier rows too, as `roost retire` would.
- Work of a `deny_unknown_fields` type that has a retired member stays kept, as unreadable.
- Two new members of a strict untagged variant with no schema, before `finish-upgrade`, still read as d031bd6 reads them.

## Evidence and cost

`rollbacks.rs` now has large maps, tuples, arrays and a map inside a tagged enum. Half of its seeds first retire whatever the errors of a rollback name, and then
deploy the members again. It also checks that nothing waits under the newest build. Its first run found an error that named a path which `roost retire` refused,
in a recursive type.

A value that comes back as the same text costs what it did. One that does not, as with a `HashMap`, is written once more and compared more finely. While a hidden
member is retired, each value that is written to its field is parsed once more. Neither was measured.
