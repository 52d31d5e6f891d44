# A live export had an erased object's stored answers

Found by a model tester of the operator's tools, in two runs of two on real processes.

**How it showed.** After a keyed write, a delete and `backup erase`, `roost export` still held the id and its answer.

**Cause,** by reading. An erasure is a file in the store, which a live export did not read. The object keeps its keys for their lifetime.

**Fix.** A live export reads the running backup's erasures, and cleans its pages as an export from the store does. `erase` also refuses a class that is unknown: another tester's misspelt one had succeeded.

**Rejected.** Blanking the live answers would let a client's repeat apply twice. Failing when the store cannot be read would leave no backup at all during its outage.

**What stays.** It first [depended on the store](only-the-store-knew-of-erasures.md).

**Cost.** A listing of the store, and 5 s if that hangs.

**Test.** `a_live_export_lacks_the_stored_answers_of_an_erased_id`.
