# A new variant of a map's key was admitted

Report: `tenant/enum-map-key-change-admitted`. Found by the model tester of tenants' code.

## How it showed

Build 2 added a variant to the key of a `BTreeMap<Tier, u64>`. Under build 1 every call of the object was a final 500.

## Cause

schemars describes such a map as a struct of optional members, or as a map with text keys if a variant has a comment. The widths of integer keys and
the values of a flattened map were not recorded either.

## Fix

The details record keys from two sources: a probe of `Deserialize`, and the schema where the probe cannot see. `#[data]` has an enum list its words
together while it is being described, so that comments hide nothing.

## Tests

`the_keys_of_a_map_cannot_change`, `nor_can_those_of_a_type_with_no_schema` and `keys_and_flattened_maps_are_compared_inside_tagged_enums_too` in
`shape_details.rs`.

## What was tried or weighed

The first version turned whatever looked like such a map into a map. A strict struct whose members are all alike and skippable looks the same, and its
unknown members could then not be stripped. It now stays a struct, and only gains a fact.

## Cost

The refusal waits for `finish-upgrade`, since the last release cannot keep the details that it rests on. Inside a tagged, untagged or flattened type,
only the sign of an integer key is seen and not its width. A key that does not fit then fails its turn.
