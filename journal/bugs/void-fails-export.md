# An export failed if its shards were voided meanwhile

Found by a model tester of [void shards](../void-shards.md), in that fix.

**How it showed.** A node that never started was declared lost, so its empty shards served. An export that began together with `remove` of it failed after 20 s, in one of up to 14 tries.

**Cause.** The export cut every shard that served, and one was then voided.

**The fix.** It cuts only shards whose node has been enlisted, and checks afterwards that no other has been. No such shard can be voided.

**Test.** `only_shards_that_cannot_be_voided_are_in_use`.
