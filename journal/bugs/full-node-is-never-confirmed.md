# A node that restarted with a nearly full disk was never confirmed

**Fixed,** unless it has fallen far behind.

**Cause.** Leaders send no entries to a node that is out of room while the others can commit. But only an entry confirms a node that has restarted. So it did not vote, and two more failures stopped its shards.

**Fix.** An unconfirmed voter that lacks under 4 MiB of a shard's log is sent it, and spared once it is confirmed. `roost status` calls the node `disk full`.

**Why not always.** A node is in about twenty shards, and each keeps up to 64 MiB of log for it. That is all of the 1.25 GiB that it has left, and a node whose disk fills stops. Nor may it be confirmed without those entries:
its disk may be old, so it could vote for a log that lacks a write which it once acknowledged. One that is so far behind could not help to commit anyway until it has room for what it lacks.

**Tests.** `a_node_that_restarts_with_a_nearly_full_disk_votes_again` and `status_names_a_nearly_full_disk`.
