# Three ways of moving a value lost its newer member

Report: `tenant/old-build-moves-lose-members`. Found by the model tester of tenants' code.

## How it showed

After a rollback a member was lost from the reply to an `ask`, from a variant whose sibling had a member of that name, and from inside a recursive
type.

## Cause

The guard ignored results. It pooled the members of all variants, and saw nothing below a recursion. Where it could not tell, it let the turn pass.

## Fix

Where the search cannot tell, the turn now waits. A lacking name counts unless every variant that could read the object has it. A turn that another
object called waits even if it changes nothing. See [the rule that replaced the merge](../members-that-a-build-lacks.md).

## Tests

The three tests `a_member_is_not_lost_...` in `lacking_members.rs`, and `rollbacks.rs`.

## What was tried or weighed

Matching names alone needs no shape, and is as safe. But one new member called `note` or `id` would stop every row that has such a name anywhere, even
as a map's key. `an_old_build_goes_on_with_whatever_it_can_keep_whole` holds that line.

## Cost

Under a build that lacks a member, rows that hold it take no writes until a roll forward or `roost retire`. See [the rule that replaced the
merge](../members-that-a-build-lacks.md). A turn cannot tell a `send` from an `ask`, so a message that only reads waits too.
