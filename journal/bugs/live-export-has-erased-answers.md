# A live export had an erased object's stored answers

**Open.** Found by a model tester of the operator's tools, in two runs of two on real processes.

**How it showed.** After a keyed write, a delete and `backup erase`, `roost export` still held the id and its answer.

**Cause,** by reading. An erasure is a file in the store, which a live export does not read. The object keeps its keys for their lifetime.

**To try.** Have `erase` blank the live answers. The test is `known_bug_a_live_export_lacks_the_stored_answers_of_an_erased_id`.
