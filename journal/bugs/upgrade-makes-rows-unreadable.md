# An unchanged program could not read its rows after the upgrade

Found by a model tester of [the rule that replaced the merge](../members-that-a-build-lacks.md).

## How it showed

On d031bd6 an app had dropped a member of a tagged enum with no schema. After the upgrade every read of such a row got 503, even after `roost retire`.

## Cause

The [check for renamings](k14-renamed-member-without-schema.md) stopped at any ignored member of a hidden type, and heeded no retirement.

## Fix

Retiring such a member now frees its rows, and can be done before `finish-upgrade`, or even before any node is upgraded. Until `finish-upgrade` a row is read
if no default takes the member's place. If the member comes back, [its writer says so](../members-that-no-shape-shows.md).

**Cannot be fixed:** writes wait until the operator retires the member. Take two clusters of d031bd6. One dropped the member for good, and the other has just
rolled back the build that brought it. A hidden type gives both the same manifests, and their rows are the same bytes. A write must drop the member in the first
and keep it in the second. Only the merge did both, by guessing.

## Tests

`a_row_with_a_hidden_member_that_was_dropped_is_read_in_the_upgrade_and_freed_by_retiring`, and the two tests after it, in `inherited_data.rs`.

## What was tried or weighed

To let the writes through would erase the member of a build that was only rolled back: the rows look the same. We wrongly took an earlier retirement for a change that
d031bd6 cannot replay: it can, as an import. To let the reads go on for ever would miss a renaming to a member that is left out when empty.

## Cost

That renaming is missed by reads until `finish-upgrade`, as on d031bd6.

## Since 0.3.0

There is no time before that `finish-upgrade`, since [wire version 4 is gone](../dropping-wire-4.md). `roost upgrade-folder` lists the members to retire:
`and_which_members_of_rows_and_of_waiting_work_to_retire`.
