# A version went back on a node that was added after a restore

Found by a model tester of the operator's tools, and reported as `added-node-lacks-version-floor`.

**How it showed.** The new cluster had an object before the import, which the file lacked and which had reached version 50 in the old cluster. It moved to a node that was added after the import. Its next write got
version 2, and the old session's read a final 422.

**Cause.** The floor is a row of each shard that existed at the import. Slots carried it to new shards, and a moving object did not.

**Fix.** An object rises to its shard's floor as it leaves. Sending the floor along would have needed a new record, and `finish-upgrade`.

**Test.** `no_version_goes_back_on_a_node_that_is_added_after_a_restore`.

**Cost.** Such an object's version jumps at its first move, if that comes before its next write.
