# An unchanged program could not read its rows after the upgrade

Found by a model tester of [the rule that replaced the merge](../members-that-a-build-lacks.md).

## How it showed

On d031bd6 an app had dropped a member of a tagged enum with no schema. After the upgrade every read of such a row got 503, even after `roost retire`.

## Cause

The [check for renamings](k14-renamed-member-without-schema.md) stopped at any ignored member of a hidden type, and heeded no retirement.

## Fix

Retiring such a member now frees its rows. That needs `finish-upgrade`, so until then a row is read if no default takes the member's place.

**Still open:** writes to those rows wait until the member is retired, and so do reads between `finish-upgrade` and the retiring. And if a retired hidden
member is added again, no record shows it, so a rollback would erase it.

## Tests

`a_row_with_a_hidden_member_that_was_dropped_is_read_in_the_upgrade_and_freed_by_retiring`, and the two `known_bug_` tests after it, in `inherited_data.rs`.

## What was tried or weighed

To let the writes through would erase the member of a build that was only rolled back: the rows look the same. To retire earlier is a change that
d031bd6 cannot replay. To let the reads go on for ever would miss a renaming to a member that is left out when empty.

## Cost

That renaming is missed by reads until `finish-upgrade`, as on d031bd6.
