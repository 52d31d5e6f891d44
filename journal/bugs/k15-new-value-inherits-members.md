# A new value inherited the members of the one that it replaced

Report: `tenant/known/k15-new-value-inherits-members`, K15. The journal already had it as a limit.
The model tester of tenants' code showed it on real processes.

## How it showed

After a rollback, Bob's new ticket for a seat had Ann's `scanned: true`.

## Cause

The merge took every overwrite for an edit.

## Fix

Nothing is merged. An overwrite of a row with such a member waits. After a `remove` in the same turn it goes on, and stores just the new value. See
[the rule that replaced the merge](../members-that-a-build-lacks.md).

## Tests

`a_new_value_never_inherits_the_members_of_the_one_that_it_replaces` in `lacking_members.rs`.

## What was tried or weighed

No merge can close this, since an edit and a replacement are the same bytes. To let an overwrite pass when the turn has not read the row would suit
this case. It would lose the member when a client reads a value through the old build and puts it back.

## Cost

Under a build that lacks a member, rows that hold it take no writes until a roll forward or `roost retire`. See [the rule that replaced the
merge](../members-that-a-build-lacks.md).
