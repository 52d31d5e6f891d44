# A strict type was misread, or unreadable, after a rollback

Report: `edge-leads/strict-types-unreadable-after-rollback`. Found by the model tester of the edge's leads.

## How it showed

Build 2 added an optional member to a `deny_unknown_fields` struct. Under build 1 a paid ticket in an untagged enum read as `Free`, and a recursive
row gave 500.

## Cause

A member was stripped only after the error "unknown field", which an untagged enum swallows. The stripping did not follow recursion.

## Fix

The details record that such a variant takes only these members, and the build that adds one is refused. If manifests alone admitted it, the old build
does not read a row that names the member. Stripping follows recursion and picks the variant by its tag. A row that cannot be read, and names a
lacking member, gives 503 and not 500.

## Tests

`a_strict_variant_of_an_untagged_enum_takes_no_new_member` and `where_only_manifests_admitted_that_member_the_old_build_does_not_read_it` in
`shape_details.rs`. `a_strict_type_is_read_at_any_depth_after_a_rollback` in `lacking_members.rs`.

## What was tried or weighed

Stripping every lacking or retired name before reading would keep such rows readable. But a schema does not show aliases, so it would strip a member
that the build reads under its old name.

## Cost

That change now needs a higher schema. The refusal waits for `finish-upgrade`, since the last release cannot keep the details that it rests on. If the
member is admitted before then, the old build waits, or takes it out first once it is retired.

Before `finish-upgrade`, two members that are added to a variant with no `#[data]` still make it another variant:
`known_bug_two_new_members_of_a_strict_variant_do_not_make_it_another_in_the_upgrade`.
