# Behind a proxy that passes only `/v1/objects/`, a Rust watch on a frozen node stays `Current`

Found by a model tester of the second fixes to the edge.

**How it showed.** nginx passed only `/v1/objects/`, and the watch's node was frozen. The watch stayed `Current` for 19 s, against 3.9 s when all of `/v1/` was passed.
The manual promised `Stalled` once a sign of life is 2 s late.

**Cause.** `is_answered` took any status for `HEAD /v1/`, here nginx's own 404. [The earlier fix](rust-watch-current-behind-nginx.md), 9420e4a, assumed that a proxy passes that path.

**d031bd6** gives watches no status.

**Fix.** The proof [comes within the stream](../watch-heartbeats.md), which has the cost. The tester's script shows `Stalled` after 3.7 s.

**Test.** `a_proxy_that_passes_only_objects_does_not_vouch_for_a_frozen_node`, which was expected to fail.
