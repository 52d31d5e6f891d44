# A node that could not save the news of a deploy erased the new members

Found by a model tester of [the rule that replaced the merge](../members-that-a-build-lacks.md).

## How it showed

An old node's folder took no new file. It stayed healthy, took over an object, and rewrote a ticket without `scanned`.

## Cause

What a build lacks came from the saved configuration alone. News is saved in the background, so a slow disk opened the same window.

## Fix

A link writes its news ahead of any other frame. The receiver now applies it at once to a copy in memory, from which the gaps are worked out
(`known_gaps.rs`). All else, such as whether the upgrade is finished, still waits for the disk.

From reading, and not shown: a node passes on only the news that it has saved. One that gets a row solely from peers that have not saved it would
still not know.

## Tests

`an_old_node_that_cannot_save_its_configuration_erases_no_member`, on real processes.

## What was tried or weighed

To publish the configuration before saving it would let a node act on a membership that a restart forgets. To hold all turns while news is unsaved would
stop a node whose data disk is sound. The test first asked a new node for a method that only the old build has, and got 404.

## Cost

A second copy of the configuration in memory. Each piece of news is parsed and applied twice, once on the thread that serves the links. Not measured.
