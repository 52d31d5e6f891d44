# On a slow link, watches call old answers current

**Partly open.** Found by a model tester of the fix that gave watches [a status](../watch-status.md).

**How it showed.** A 10 KB chart that changed ten times a second was watched over 256 kbit/s for 45 s. The Rust client and `EventSource` called answers current
that were up to 33 s old. The TypeScript client rightly stalled.

**Cause.** Updates queue in the buffers of the kernel and of proxies, and do not show their age. With HTTP/2 the Rust client's pulse queues behind them,
but any answer counted as prompt, however late. With `Http1` and `WebSocket` the pulse takes another connection, which has no queue.

**Fix, for `Auto` and `Http2`.** A late answer leaves the watches stalled, and the client asks again at once. A watch that begins meanwhile starts stalled:
it used to hear only of changes in the pulse.

| One run of the tester's script after the fix | Oldest answer called current |
|---|---|
| TypeScript | 2.6 s |
| Rust, `Auto` | 3.1 s, with one stall that lasted |
| Rust, `Http1` | 30 s |
| Rust, `WebSocket` | 29 s |
| `EventSource` | 25 s |

**Cost.** A link whose round trip exceeds 2 s is always `Stalled`, as in TypeScript. There is still at most one pulse in flight.

**Open, and not tried.** Rust's `WebSocket` needs a ping within its socket. `Http1` and `EventSource` can send nothing on their stream, so events need
to carry the node's clock. Every client still works through the backlog before it skips: `TCP_NOTSENT_LOWAT` would shorten the node's part of it, but not a proxy's.

**Tests.** `a_late_answer_to_the_pulse_ends_no_stall` and `a_watch_that_begins_while_the_pulse_is_late_is_stalled`.
`known_bug_a_backed_up_watch_is_stalled_without_http2_too` is expected to fail. `EventSource` reads the same stream as `Http1`, and has no test of its own. Nor has the backlog.
