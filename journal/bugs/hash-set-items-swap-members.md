# The items of a set swapped their data under one build

Report: `tenant/hash-set-items-swap-members`. Found by the model tester of tenants' code.

## How it showed

Two lines in a `HashSet` differed only in the keys of a map. After a few edits of another member each had the other's entry, and then they were one.

## Cause

A set comes back in another order, so the merge ran with no second build. It paired items by their common members, and took one map's keys for members
of a newer build.

## Fix

The merge is gone. See [the rule that replaced the merge](../members-that-a-build-lacks.md).

## Tests

`the_items_of_a_set_keep_their_own_members_whatever_its_order` in `rewrites.rs`, and the seeded `rollbacks.rs`.

## What was tried or weighed

Asking the shape whether a place is a map would have closed this case. It would have left the pairing, which is a guess for any list.

## Cost

None. A write under a build that lacks nothing no longer reads the row that it replaces.
