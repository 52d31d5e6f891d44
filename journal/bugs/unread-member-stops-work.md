# A member for output only stopped timers and writes

Found by a model tester of [the rule that replaced the merge](../members-that-a-build-lacks.md).

## How it showed

With one build, a timer whose argument had a `skip_deserializing` map was kept as `unsupported`. Beside an untagged enum, storing it gave 500.

## Cause

Whatever did not survive a round trip was taken for another build's member, or another variant's.

## Fix

A member is passed over if the schema for writing has it and that for reading does not. With no schema, as for effects, the round trip shows it: the
member comes back, and changing it changes nothing.

With no schema, such a member that is also left out when empty looked just like another build's. The round trip now sees serde's `skip_field`, which tells them apart.

**Still open:** serde makes no such call in a struct that has a flattened member, or is one. Its work waits until the member is retired.

## Tests

`a_member_for_output_only_stops_neither_work_nor_writes` and `an_effect_does_not_wait_for_an_output_only_member_that_may_be_left_out`, with the `known_bug_` test after it, in `member_paths.rs`.

## What was tried or weighed

The schemas alone would have left out every effect, since those are only probed.

## Cost

A few more round trips for a value that loses a member. Not measured.
