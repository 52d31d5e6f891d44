**Open.** The last node with a short span deletes what a build with none wrote.

Found by a model tester of [the rule for spans](../spans-that-cannot-be-early.md). d031bd6 does the same.

**How it shows.** All nodes have a span of 10 s. Four get a build with none, which writes a cart. Moved to the fifth, it was deleted in 3 runs of 3.

**Cause,** by reading. A running node never withdraws its agreement, so its shards go on applying the old span.

**A fix.** Not tried: let a write's own longer span outweigh the agreed one. It has no test yet.
