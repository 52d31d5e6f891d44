# A Rust client's watches blocked its calls

Covers `clients/rust-watches-block-calls`. Found by the model tester of the clients.

**How it showed.** With 128 watches behind nginx, or 16,384 at a node, every call timed out. So did calls beside 600 watches that nobody read.

**Cause.** Watches and calls shared one HTTP/2 connection, and so its streams and its window.

**Fix.** Watches have connections of their own, and another opens when the server's limit on streams is reached. A stream is reserved when its connection
is chosen, so a burst of watches cannot all pick the last one. Watches are also [always drained](rust-slow-watch-never-skips.md).
HTTP/1.1 and the sockets of both clients have no such limit.

**Test.** `more_watches_than_a_connection_has_streams_leave_room_for_calls`, which failed before. `a_watch_leaves_a_connection_that_has_frozen` numbered
its events by connection, and now leaves out the connection of a probe.

**Cost.** At least one more connection to each gateway at which a client both calls and watches.
