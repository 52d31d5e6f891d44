# Over a narrow link, a backup never caught up and could not be restored

Found by two model testers, of disks and of the code's assumptions.

**How it showed.** After an outage of 55 s, a link of 2 MB/s carried 602 MB for a backlog of 82 MB, and shipped none of it. Exports failed at 20 and 32 Mbit/s.

**Cause.** Each request had 30 s in all, and up to 64 large ones shared the link.

**Fix.** At most eight large downloads are under way, and one ends only after 30 s of silence. Each is a task of its own, since one that waited unpolled behind a slow output timed out too.
A node has up to 8 MiB of uploads under way to a store. Each is given 30 s, or four times what the last large one took or was given. A base no longer has a limit of its own.

**Why uploads do not time out on silence.** The client's read timeout runs from the start of a request to the reply's head, so it would cut every long upload. And bytes that a socket or a proxy has taken say nothing of
what the store has. A link that acknowledges nothing still ends after 30 s, by the client's TCP user timeout. A fixed time by size alone would let one swallowed request hold a node up for many minutes.

**Cost.** On a very narrow link, a node's first uploads are cut once or twice. A node's rate is at most 8 MiB for each upload's time. Not measured against a far bucket.

**Tests.** Those in `store/bucket.rs` and `store/traffic.rs`.
