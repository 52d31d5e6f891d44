# A member that was once retired was erased by a rollback

Found by a model tester of [the rule that replaced the merge](../members-that-a-build-lacks.md).

## How it showed

On d031bd6 a member was retired and then deployed again. After the upgrade of Roost, a rollback of the app acknowledged rewrites and erased it.

## Cause

d031bd6 never ends a retirement, and kept retired members anyway. Now "retired" means "may be dropped". Only a change of build put a part back in
use, and an unchanged program makes none.

## Fix

When a running build adds its details at `finish-upgrade`, all that it has is in use again.

**Still open:** a rollback of the app before `finish-upgrade` erases such a member.

## Tests

`a_retired_member_that_the_running_build_has_is_guarded_once_the_upgrade_is_finished` and
`known_bug_a_rollback_during_the_upgrade_erases_a_member_that_was_once_retired`, in `inherited_data.rs`.

## What was tried or weighed

To ignore all retirements until `finish-upgrade` would close the rest, and would stop the writes of every program that has retired a member for good.
The record cannot tell the two apart, since d031bd6 records nothing when a known build comes back.

## Cost

A member that was retired ahead of a deploy which has not happened by `finish-upgrade` must be retired again.
