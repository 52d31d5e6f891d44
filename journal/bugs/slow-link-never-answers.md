# Neither client could get an answer that took over 6 s to arrive

Covers `clients/slow-link-never-answers`. Found by the model tester of the clients.

**How it showed.** 1 MB over a steady 1 Mbit/s was dropped at 6 s and asked for again, until the call's time was up.

**Cause.** The limit on silence covered the whole attempt.

**Fix.** Once an answer has been arriving for 250 ms, each further part renews the 6 s of every call at that gateway, since the others may be queued behind it.
Counting all bytes would let a busy client's prompt answers hide one lost call, and would slow its leaving a frozen gateway. Buffers hide the progress of
an upload, so that gets time by its size.

**What failed.** The Rust client first counted the parts of each HTTP/2 body. With two gateways behind a slow link it still never finished. It left the first before a whole
frame had come, and each retry then queued behind the abandoned answer, whose bytes nothing counted. It now counts the connection's bytes. `fetch` hides those, so
a page over HTTP/2 may still lose attempts that way. That was not tried.

**Test.** `tests/client/slow_links.rs` and "on a slow link" in `slowness.test.ts`. All failed before, but for the watch of a large update, which guards against the new pings.

**Cost.** With one gateway, a frozen one holds a large upload for up to 30 s more. A TypeScript watch whose single update takes over 9 s gets it by reconnecting and reading.
