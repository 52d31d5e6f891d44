# A renamed member of a type with no schema read as its default

Report: `tenant/known/k14-renamed-member-without-schema`, K14. The journal already had it as a limit.
The model tester of tenants' code showed it on real processes.

## How it showed

`refunded` became `refunded_cents` in a tagged enum that derived only serde's traits. The build was admitted, and a refund of 900 read as null.

## Cause

serde buffers such a type, so nothing shows its members. The two builds have the same description.

## Fix

The build still starts, but each such value is checked as it is read or overwritten. If it holds a member that the build ignores, the turn waits, even
a read, and `roost status` names the member. See [the rule that replaced the merge](../members-that-a-build-lacks.md).

## Tests

`a_member_that_is_renamed_where_no_shape_shows_it_is_never_read_as_its_default` in `lacking_members.rs`, the three tests after it, and
`so_does_every_value_of_a_type_with_no_schema`.

## What was tried or weighed

The review proposed to refuse such types until they have `#[data]`. An unchanged program could then not start, not even to import its own export. To
admit only the same executable would refuse a rebuild.

The first version checked the whole of a value if any part was hidden, and took a list in which only some items left a member out for a loss. Both
would have stalled sound programs.

## Cost

Each read and write of such a value takes one more round trip, which was not measured. A program whose rows hold a member that it has dropped from
such a type stalls on them until [the member is retired](upgrade-makes-rows-unreadable.md). The check goes on after the type has `#[data]`, until the schema is raised,
since the renaming may come in the very deploy that adds `#[data]`. That part waits for `finish-upgrade`.
