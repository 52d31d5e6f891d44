# An export's header had an erased id

A model tester found it, on real processes.

**How it showed.** It was in the place of a `roost each` that had ended.

**Cause.** A place keeps its last id.

**Fix.** An export leaves that out of a run that has ended. **Still open:** an unfinished run and a block's `--id` need their ids, and keep them.

**Cost.** None.

**Test.** `an_abandoned_file_leaves_no_object_and_no_place_and_cannot_come_back`.
