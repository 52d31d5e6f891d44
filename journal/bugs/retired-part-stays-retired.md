# What was retired stayed retired when it was deployed again

Report: `tenant/retired-part-stays-retired`. Found by the model tester of tenants' code.

## How it showed

A member, a method and a class were rolled back, retired and deployed again. Old nodes then answered a final 404, and erased a scan.

## Cause

A build that was on record changed nothing, and even a new one brought back only classes.

## Fix

A node that changes to a build proposes it if that would alter the record, and all that the build has is in use again. A restart proposes nothing. The
node reads the ledger first, since it may have been down when the part was retired. An import had the same fault, and no longer retires what the
importing cluster uses.

## Tests

`a_retired_member_is_dropped_until_a_build_that_has_it_is_deployed_again`, `a_field_that_is_deployed_again_is_no_longer_retired` and
`an_import_retires_nothing_that_the_importing_cluster_uses` in the SDK. On real processes,
`what_was_retired_is_guarded_again_once_a_node_changes_to_a_build_that_has_it`.

## What was tried or weighed

Bringing back every method of the build is simpler. After a rollback and a roll forward, the newer build would then seem to lack for ever a method
that it had dropped on purpose. So the record notes which were retired.

## Cost

A rollback now waits for one read of the ledger, and so for that shard. The fix waits for `finish-upgrade`, since the last release would work out
another record from the same change.
