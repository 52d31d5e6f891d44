# A Rust watch took a proxy's 502 for its node's sign of life

Found by a model tester of the clients.

**How it showed.** The one node behind an nginx died in silence. The watch called an old value `Current` for 20 s.

**Cause.** When `/healthz` was refused, any status for `HEAD /v1/` counted as the node's.

**Fix.** [Heartbeats](../watch-heartbeats.md) replace that request. It remains for older nodes, and there a 5xx no longer counts. That costs nothing.

**Test.** `a_proxys_502_does_not_vouch_for_a_node_that_is_gone`. With heartbeats alone, it still failed for an older node.
