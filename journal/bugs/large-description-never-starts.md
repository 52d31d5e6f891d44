# A program with a grid of seats never started

Found by a model tester of [the rule that replaced the merge](../members-that-a-build-lacks.md).

## How it showed

An unchanged program with a 32 by 32 array as a stored type and an argument did not start, though it does on d031bd6. The tester's run was inconclusive about why.

## Cause

From reading, there were two. The details repeated the facts of the item for each of 1,024 positions, in each argument, and a change to the
configuration has a limit of 4 MiB. And the probe reached each item by making up all the earlier ones.

## Fix

In the details, the first of more than four like items stands for the rest, and an array's item is probed once. Manifests are as they were.

## Tests

`the_details_of_a_grid_are_those_of_one_item` in `member_paths.rs`.

## What was tried or weighed

To shorten the manifest too would change its digest, by which a cluster knows the program.

## Cost

A null member in a later item of a stored array counts as data after a rollback, since only the manifest shows it.
