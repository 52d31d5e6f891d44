# A deploy gave up after one closed connection

Found by a model, as its new test failed 2 times in 12 on a busy machine.

**How it showed.** An import that followed a jump of the clocks was refused with "only 0 of 5 nodes have loaded it".

**Cause.** The nodes' logs showed that each takes the jump for a pause, and closes its clients' connections some seconds later. The command took a node that it had lost once to be away.

**Fix.** If too few nodes have loaded the release, the command asks the silent ones once more.

**Test.** None aims at that moment. The new test now imports before the jump. `files_that_no_rollback_can_reach_are_removed_after_an_hour` deploys after one, and by reading could have failed in the same way.
