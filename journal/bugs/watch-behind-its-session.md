# Watches went behind their own client's writes

Covers `clients/rust-watch-goes-backwards`, found by the model tester of the clients, and `edge-leads/ts-watch-behind-own-write`, found by that of the edge's leads.

**How it showed.** `hold` answered version 2, and the watch then gave version 1, with the buyer's own seat free. It took no fault.

**Cause.** A watch compared an update only with its own last one. A node's shared feed lags writes by 50 to 200 ms.

**Fix.** An answer is compared with the session at the moment that it is handed out, so also after it has waited for a slow loop.

That alone can starve the watch of a client that writes without a pause. So after 250 ms of being behind, a watch reads from the owner, and if that does not help it
[says that it is stalled](../watch-status.md). Accepting such a read even if a write has overtaken it would always make progress, but would go backwards.
Progress was measured instead, on `roost dev` on a busy machine, for 5 to 6 s each. No answer was behind.

| Writers in the watch's own client | Longest gap, TypeScript | Rust, `Auto` |
|---|---|---|
| 1 | 101 ms | 103 ms |
| 64 | 101 ms | 200 ms |
| 256 | 302 ms | 202 ms |

The Rust session forgets a version after 3 to 6 s, which is safe for snapshots but not for a feed, since that may be 5 s stale before its node says so.
It now keeps the versions of watched objects, and once it has forgotten anything, a new watch begins with a snapshot read.

Sending the session's version as `Last-Event-ID` would hide the first event, so the filter is in the client.

**Test.** The first three tests of `tests/client/watch_truth.rs`, and two in `watch-truth.test.ts`. All failed before.

**Cost.** Up to 250 ms and a read for an update that is behind. One snapshot read for each new Rust watch of a client that has run for a while.
