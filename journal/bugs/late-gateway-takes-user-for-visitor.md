# A gateway that had missed a new key ran users as visitors

Found by a model tester, on real processes.

**How it showed.** A key was added while one gateway was paused. Twenty purchases failed over from it, and ran there too when it resumed, under visitors' keys. Forty seats were sold.

**Cause.** A JWT that fitted no key of the node's configuration was taken for a webhook's secret, however old that configuration was.

**Fix.** Before a node calls a JWT foreign, or refuses it for good, it reads the ledger. If that fails, it answers 503.

**Rejected.** Having `key add` wait for every node stops a rotation while one is down, and helps no token that is signed before it returns. Noticing pauses misses partitions. Refusing every strange JWT breaks webhooks that sign with one.

**Cost.** Such a webhook waits for a round trip to the ledger, and up to 200 ms more, since a node reads it at most five times a second. It gets 503 while the ledger is away. Other bearers and good tokens pay nothing.

**Test.** `a_node_that_may_have_missed_a_new_key_takes_no_jwt_for_a_visitors`.
