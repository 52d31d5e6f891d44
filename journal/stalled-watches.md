# The gateway says when a watch is stalled

**Problem.** A watch on a gateway that was cut off from its cluster looked like a watch of an object that does not change.
A stream that opened there got a 503 after 4.5 s, and a browser's `EventSource` never asks again after that. Worse, if the
node already had a watcher of the same thing, a newcomer was handed the last update at once, however old. Tests on five real
nodes with one cut off showed the 503 and the silence; the old update was found by reading.

**Options.** Only the last was built.

| Option | Against it |
|---|---|
| The Rust client probes with a snapshot read, as the TypeScript client does | One probe for each gateway misses a gateway that reaches some shards and not others. One for each watch costs a read every few seconds from every quiet watch. Neither helps `curl`. |
| The node ends a stalled stream | A slow failover would end streams, which are promised to outlast it. |
| A named event, `stalled` | A program that takes each `data` line for a version would misread it. |
| The core reports a failed poll, and the stream gets a comment | A page cannot see a comment, so `EventSource` waits on its gateway until that is back. |

**Choice.** A watch with no usable copy already polls the owner, so the core knows of the stall at no cost in traffic. Only 64
polls run at once and a failing one takes seconds, so each failure also marks the watches that have queued for 5 s. The Rust
client moves only the stalled watch, since the object's shard may be down for every gateway alike.

The client keeps its own parser of event streams, which must see that comment.

**Proxies.** Debian's nginx 1.22.1 and Varnish 7.1.1, with default settings, in front of `roost dev`:

| | 0.1.0 | Now |
|---|---|---|
| Events through nginx in 3 s, of 2 | 0 | 2 |
| A read through Varnish after the write of version 2 | version 1 | version 2 |
