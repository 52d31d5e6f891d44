# A row that was converted as it was used took no writes

Report: `tenant/lazy-migration-undoes-write`. Found by the model tester of tenants' code.

## How it showed

Schema 2 read `{dollars}` or `{cents}` through an untagged enum, and wrote cents. Three spends of 400 each got 200 from a balance of 500, which still
read 500.

## Cause

The merge took `dollars` for a newer build's member and put it back, so the row read as the old variant again. Its test for a member that the type
reads was to double it and see serde object. An untagged enum swallows that objection.

## Fix

The merge is gone, and a row is stored as it was written. See [the rule that replaced the merge](../members-that-a-build-lacks.md). Rows that it
damaged still hold both members, and read as their old value.

## Tests

`a_row_that_is_converted_as_it_is_used_keeps_each_write` in the SDK's `rewrites.rs`, with a schema and without.

## What was tried or weighed

The report's mend was to compare the merged row, encoded again, with the new text. That rejects good merges of a `HashSet`.

For a type with no schema, the new search for ignored members would have stalled this very program, since `dollars` is gone after a round trip. So it
also changes the member, and clears it if that changes what is read.

## Cost

None for a `#[data]` type, beyond one more round trip on each write of an untagged enum. That was not measured.
