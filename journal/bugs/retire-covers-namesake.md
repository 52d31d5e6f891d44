# Retiring a member let work lose another of the same name

Found by a model tester of [the rule that replaced the merge](../members-that-a-build-lacks.md).

## How it showed

`order.note` was retired. A timer with `order.gift.note` then ran on a build that lacked it, and the note was lost.

## Cause

A retired path was matched by its start and its last name, because the names in a value are not its path: they include keys and levels of recursion.

## Fix

`holders.rs` follows the names through the shape to the member's real path. Where a tuple or a recursion leaves several, a member in use comes first.

## Tests

`retiring_a_member_does_not_retire_its_namesake`. `a_member_is_retired_under_any_key_and_at_any_depth_of_a_recursion` keeps what the loose match
got right. Both are in `member_paths.rs`.

## What was tried or weighed

To wait whenever the name is in use elsewhere is shorter, but no record shows the members of a hidden type.

## Cost

Inside a type that hides its members, a member under a map's key must be retired for each key. Time was not measured.
