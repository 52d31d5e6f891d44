# A rollback that went too far could not be undone

Seen once by the model tester of releases.

**How it showed.** `roost rollback RELEASE` forgot all later releases, so only their source could bring one back.

**Cause.** One list served both as the stack for a plain `roost rollback`, and as all that a name can reach. A rollback cuts the stack, so that the next goes further back.

**Fix.** What it cuts goes to a second list, within the same limit of 20. That begins at `finish-upgrade`, since 0.3.0 would drop the list and remove its files.

**Cost.** Those releases' files stay until newer ones push them out.

**Test.** `a_rollback_that_goes_too_far_can_be_undone`.
