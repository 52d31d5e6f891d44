# The upgrade stopped timers that d031bd6 would have run

Found by a model tester of [the rule that replaced the merge](../members-that-a-build-lacks.md).

## How it showed

An app dropped a member of an argument while a timer waited. After the upgrade of Roost alone the timer was kept as `unsupported`, and `roost retire` was refused.

## Cause

Any ignored member of work was taken for another build's. d031bd6 asked for no retiring of arguments, and its record has none to retire.

## Fix

The record notes whether builds without details came before it. If so, work runs without a member that no recorded build has, provided that all
recorded builds agree on the method, and that no default could be the member under a new name.

**Cannot be fixed:** if the app both dropped a member and added an optional one, such work waits until `roost retire`, which now works before `finish-upgrade`.
Its bytes and its record are those of a [renaming](waiting-work-reads-renamed-member-as-default.md), which must not run.

## Tests

`work_with_a_member_that_the_app_dropped_under_the_last_release_runs` and `but_not_if_it_may_have_been_renamed_or_a_later_build_has_it`, in `inherited_data.rs`.
`old_work_with_one_member_dropped_and_another_added_is_freed_in_the_upgrade_by_retiring` shows the rest.

## What was tried or weighed

To switch the check off until `finish-upgrade` would only put the stop off, and would run renamed members as their defaults.

## Cost

Before `finish-upgrade`, an old build of the app runs work without a newer build's member that no row holds, as on d031bd6.

## Since 0.3.0

There is no time before that `finish-upgrade`, since [wire version 4 is gone](../dropping-wire-4.md). `roost upgrade-folder` lists the members to retire:
`and_which_members_of_rows_and_of_waiting_work_to_retire`.
