# A watch's own connection must prove it current

**Problem.** [The first status](watch-status.md) of a Rust watch rested on `HEAD /healthz` beside the stream, and a page took any event for proof.
Two patches later, proxies still answered for frozen nodes, and events that were 30 s old still counted.

**Rule.** A watch is current only while its own connection has brought a proof that was sent in the last 5 s.

| Option | Verdict |
|---|---|
| A better side request | No request can speak for another connection behind a proxy |
| Heartbeats with no time in them | They show a dead path, but in a queue they keep coming, only later |
| The node's wall clock | A page's clock may be minutes out |
| A time in every update | Each update is encoded once for all watchers, and a quiet object needs heartbeats anyway |
| Heartbeats on sockets too | A ping within the socket needs no clock, and works with d031bd6, whose 400 serves as the answer. TypeScript had it, and Rust now does |
| Heartbeats with the time since the request | Built, for event streams |

**Dating a heartbeat.** The client knows when it sent its request, and the node counts from when that came. So their sum is never later than the heartbeat's
sending. Comparing heartbeats only with each other would miss a stream that opens behind an old queue on HTTP/2. With HTTP/1.1 a stream has its own connection, so
it counts from the response's head, and a slow handshake costs nothing. A page can only do the latter.

The bound errs towards late: a request may be held up, and the node's clock may be slow. The client allows a thousandth for drift, and leaves a stream whose
heartbeats have been late for twice as long as they are late. A fixed time was rejected by arithmetic: on a link with a third of the needed rate, a new HTTP/2 stream
would wait over 30 s behind the old one's bytes, with no answers meanwhile. And a large, quiet result would be fetched again for ever.

**Order.** A due heartbeat is sent after any waiting update, and before further ones. Put last, it would starve on a slow link. Put first, it would vouch for an old answer.

**Old and new.** d031bd6's Rust client takes a named event for an error, so only browsers and those who ask get heartbeats. The wish is a parameter of `Accept`,
which proxies pass and old nodes ignore. At a node that does not confirm it, the Rust client keeps the old side request.

**Measured** with the testers' scripts on a busy machine, one run each.

| Oldest answer called current, at 256 kbit/s | Before | After | After, through nginx |
|---|---|---|---|
| TypeScript | 2.6 s | 2.0 s | 3.4 s |
| Rust, `Auto` | 3.1 s | 2.4 s | 3.0 s |
| Rust, `Http1` | 30 s | 2.7 s | 3.4 s |
| Rust, `WebSocket` | 29 s | 3.2 s | 2.5 s |
| `EventSource` in Chromium, with the manual's code | 25 s | 3.3 s | 2.9 s |

At 16 Mbit/s through nginx none stalled. A node that froze behind nginx showed in 3.7 to 3.9 s, against 19 s.

**A mistake on the way.** The side request also marked a silent gateway as failed. Without that, the watch asked the frozen node again, and resumed after 13.9 s.
It now marks the gateway when a late connection ends, and resumes after 7.8 s.

**Cost.** One small event every 3 s for each stream: 33,000 a second for 100,000 Rust watches, which had a comment every 15 s. Browsers had one every 5 s.
The load was not measured.

**Limits.** A watch on a slow link still works through its backlog, marked stalled. A Rust watch whose arguments take over 2 s to upload on HTTP/2 stays stalled.
Rust's clock stands still while a machine is suspended, so a watch may stay `Current` for 5 s after it wakes.
