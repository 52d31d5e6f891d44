# A deployed object that moved after an import never expired

Found by a model's reading, while it fixed [another lost alarm](arrival-at-new-node-never-expires.md). It was shown only in the simulator.

**How it showed.** An object with a span of 20 s was written, a file was imported beside it, and the object moved. It then stayed for ever.

**Cause.** An import raises every shard's version floor, and a move lifts the object to that floor. The row with the span of the last write names a version, so it became void.
A deployed object with no span on record counts as written before its class had one.

**Fix.** A move writes the row again for the header that it sends, as a save does.

**Test.** `an_object_that_moves_after_a_restore_of_others_still_expires`, which failed before the fix.
