# Behind nginx, a Rust watch on a frozen node stays `Current`

Found by a model tester of the fix that gave watches [a status](../watch-status.md).

**How it showed.** nginx passed only `/v1/`, or balanced over the nodes. The watch's node was frozen and a write was acknowledged elsewhere.
The watch stayed `Current` for 18.9 s, against 3.9 s when all paths led to its node.

**Cause.** Any answer to `HEAD /healthz` vouched for the watch, even nginx's own 404 or another node's 200.

**First fix, which held only for a proxy that passes the whole API.** A node answers `/healthz` with 200 or 503. After any other status the client asks for `/v1/`, which the
proxy must pass. The tester's script now shows `Stalled` after 3.9 s.

**Not chosen.** Refusing the 404 would stall every healthy watch behind such a proxy. Always asking for `/v1/` would fill every node's metrics with 404s.

**Fix.** A balancer's other node still vouched, and so did a proxy's own 200. The proof now [comes within the stream](../watch-heartbeats.md), which has the cost.
Behind a balancer the watch is `Stalled` after 3.8 s. The side request remains only for nodes that send no heartbeats.

The same rule shows a connection that dies alone within 5 s. That took 10 to 20 s.

**Tests.** `another_node_behind_a_balancer_does_not_vouch_for_a_frozen_one`, which was expected to fail, `a_proxy_that_passes_only_the_api_does_not_vouch_for_a_frozen_node`
and `a_watch_whose_connection_alone_dies_is_soon_stalled_and_then_takes_another`.
