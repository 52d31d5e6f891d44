# An erasure hid writes that came after it

Covers `connectors/erasure-under-wrong-clocks-hides-later-writes` and `connectors/feed-drops-writes-beside-erasure`. Found by the model tester of connectors.

**How it showed.** An id was erased and used again. The feed never gave the new rows, 3 to 5 times in 24 with no fault at all. With most clocks an hour ahead, exports lacked the object too.

**Cause.** The erasure's stamp was raised to the asked node's present time, for the sake of other clusters' stores. And it came from a second inspection, whose result nobody looked at.

**Fix.** The stamp is that of an inspection which finds the id empty, at the same version as the one before. No time goes into it. In another cluster's store, or one with a run that the cluster has forgotten, it is the store's own last stamp.

**Not chosen.** Readers could hide only versions up to the erasure's. But a file does not say which cluster wrote it, so that would bring back ids that an unrelated cluster had erased. And 0.5.0's readers would go on by the stamp, which so has to be right anyway.

**The same mistake elsewhere.** Another cluster's run number went into the file, and could hide the id for as long as the store's own run lasted. A new run now also comes after every erasure in its store. Earlier stores got only a warning, and now get the erasure.

**Tests.** `continuous/erasures.rs`.

**Cost.** The command lists each store once more. An erasure by 0.5.0's command stays as it was written.
