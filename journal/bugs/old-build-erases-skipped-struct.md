# An old build erased a member of a struct that it left out

Report: `tenant/old-build-erases-skipped-struct`. Found by the model tester of tenants' code.

## How it showed

Build 2 stored `consent.no_calls`. To build 1 `consent` was empty, so it left it out when it counted a visit, and the opt-out was gone.

## Cause

The merge would not keep `consent`, since the type knew that name. The guard compared only objects that were written, and missed one that had
vanished.

## Fix

What the turn writes no longer matters. It waits because of what it read. See [the rule that replaced the merge](../members-that-a-build-lacks.md).

## Tests

`a_struct_that_an_old_build_would_leave_out_keeps_its_new_member` in `lacking_members.rs`, and `rollbacks.rs`.

## What was tried or weighed

The first run of `rollbacks.rs` failed on this struct, and the test was at fault: its derived `Default` gave a member another value than serde's
default did. That is a change of meaning, which no shape shows.

## Cost

Under a build that lacks a member, rows that hold it take no writes until a roll forward or `roost retire`. See [the rule that replaced the
merge](../members-that-a-build-lacks.md).
