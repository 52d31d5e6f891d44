# The Rust client's `place` gave up while the move went on

It was among the known issues, and was shown here against a scripted gateway.

**How it showed.** `place` ended as `Unknown` after the client's patience, though it promises to return once the object is there.

**Cause.** A node holds the order for as long as the move advances. The client gave it a call's 6 s for each attempt, and a call's patience for all.

**Fix.** An attempt of `place` lasts until its gateway has answered nothing, probes included, for 6 s. The node ends an order whose move has stalled. Patience still limits retries.

**Left.** If the connection breaks after the patience, as at a proxy's own timeout, `place` ends as `Unknown`, and can be repeated.

**Test.** `a_placement_outlasts_the_patience_while_its_gateway_is_alive`, which failed without the fix.
