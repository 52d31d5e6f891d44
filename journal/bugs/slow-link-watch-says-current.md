# On a slow link, watches call old answers current

Found by a model tester of the fix that gave watches [a status](../watch-status.md).

**How it showed.** A 10 KB chart that changed ten times a second was watched over 256 kbit/s for 45 s. The Rust client and `EventSource` called answers current
that were up to 33 s old. The TypeScript client rightly stalled.

**Cause.** Updates queue in the buffers of the kernel and of proxies, and do not show their age. With HTTP/2 the Rust client's pulse queues behind them,
but any answer counted as prompt, however late. With `Http1` and `WebSocket` the pulse takes another connection, which has no queue.

**First fix, which held only for `Auto` and `Http2`.** A late answer leaves the watches stalled, and the client asks again at once. A watch that begins meanwhile starts stalled:
it used to hear only of changes in the pulse.

| One run of the tester's script after that fix | Oldest answer called current |
|---|---|
| TypeScript | 2.6 s |
| Rust, `Auto` | 3.1 s, with one stall that lasted |
| Rust, `Http1` | 30 s |
| Rust, `WebSocket` | 29 s |
| `EventSource` | 25 s |

**Fix.** [The proof comes within the watch's connection, and is dated](../watch-heartbeats.md). No client then called an answer current that was over 3.4 s old.
The manual's code for `EventSource` times the heartbeats. Its old code still takes any event for proof, and no node can change that.

TypeScript had the mistake in three places. A read vouched from when it ended, however long it took. A socket ended a stall just by opening. And a page that
woke from sleep stayed current for 5 s, since its socket counts ticks.

**Cost.** A link whose delay exceeds 2 s is always stalled. In TypeScript, a stall that ends with a read of over 3 s lasts until the next ping, up to 3 s more.

**Still so.** Every client works through the backlog before it skips. `TCP_NOTSENT_LOWAT` would shorten the node's part of it, but not a proxy's. That was not tried.

**Tests.** `a_backed_up_watch_is_stalled_without_http2_too`, which was expected to fail, the others of `watch_paths.rs`, the node's `heartbeats.rs`, and
the tests of sleep and of a slow read in `watch-truth.test.ts`. `truth.test.ts` runs the manual's code and the shop in Chromium.
