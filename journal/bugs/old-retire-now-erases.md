# A member that was once retired was erased by a rollback

Found by a model tester of [the rule that replaced the merge](../members-that-a-build-lacks.md).

## How it showed

On d031bd6 a member was retired and then deployed again. After the upgrade of Roost, a rollback of the app acknowledged rewrites and erased it.

## Cause

d031bd6 never ends a retirement, and kept retired members anyway. Now "retired" means "may be dropped". Only a change of build put a part back in
use, and an unchanged program makes none.

## Fix

When a running build adds its details at `finish-upgrade`, all that it has is in use again.

Before then, a member is in use if the list of changes has a build with it after its last retirement. d031bd6 records nothing when a known build comes back, so a
node of this release records that build again, which d031bd6 replays as no change. It does so for its own build, and for the one that it last ran under d031bd6.

**Left:** a node that runs this release knows nothing of a return that only other nodes have made under d031bd6, until the first of those is upgraded.

## Tests

`a_retired_member_that_the_running_build_has_is_guarded_once_the_upgrade_is_finished` and
`a_rollback_during_the_upgrade_keeps_a_member_that_was_once_retired`, in `inherited_data.rs`, and `so_is_any_member_before_the_upgrade_is_finished` on real nodes.

## What was tried or weighed

To ignore all retirements until `finish-upgrade` would close the rest, and would stop the writes of every program that has retired a member for good.
The record cannot tell the two apart, since d031bd6 records nothing when a known build comes back.

## Cost

A member that was retired ahead of a deploy which has not happened before the upgrade must be retired again.

## Since 0.3.0

What was left is closed, since [wire version 4 is gone](../dropping-wire-4.md). An upgrade by `upgrade-folder` cancels every member's retirement.
`an_old_retirement_erases_nothing_until_it_is_repeated` replaces the test on real nodes.
