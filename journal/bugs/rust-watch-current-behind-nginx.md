# Behind nginx, a Rust watch on a frozen node stays `Current`

**Partly open.** Found by a model tester of the fix that gave watches [a status](../watch-status.md).

**How it showed.** nginx passed only `/v1/`, or balanced over the nodes. The watch's node was frozen and a write was acknowledged elsewhere.
The watch stayed `Current` for 18.9 s, against 3.9 s when all paths led to its node.

**Cause.** Any answer to `HEAD /healthz` vouched for the watch, even nginx's own 404 or another node's 200.

**Fix, for a proxy that passes only the API.** A node answers `/healthz` with 200 or 503. After any other status the client asks for `/v1/`, which the
proxy must pass. The tester's script now shows `Stalled` after 3.9 s.

**Not chosen.** Refusing the 404 would stall every healthy watch behind such a proxy. Always asking for `/v1/` would fill every node's metrics with 404s.

**Cost.** Behind such a proxy, a second request every 3 s for each client and gateway, which the node counts as a 404. The load was not measured.

**Open.** A balancer's other node still vouches, and so does a proxy's own 200. No separate request can speak for a stream behind a proxy. The proof must come
within the stream, such as the `current` event that browsers get every 5 s, with a fallback for older nodes. That was not tried.

**Tests.** `a_proxy_that_passes_only_the_api_does_not_vouch_for_a_frozen_node`, and
`known_bug_another_node_behind_a_balancer_does_not_vouch_for_a_frozen_one`, which is expected to fail.
