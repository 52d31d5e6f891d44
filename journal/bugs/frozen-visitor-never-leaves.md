# A frozen client stayed present

Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** A process that attended by all three transports got SIGSTOP. Its visitors were still there 150 s later.

**Cause.** Its kernel went on taking heartbeats, and the node expected no answer to its pings.

**Fix.** A WebSocket with a visitor is closed once it has answered neither of two pings, which takes 30 to 45 s. Other sockets are left alone, since a client of one's own may read only when it has asked.

An event stream carries nothing back, which left these:

| Option | Verdict |
|---|---|
| HTTP/2's pings | HTTP/1.1 has none, and a proxy answers them by itself |
| Pad the stream until the client's window closes | Some KiB a second for each visitor |
| End every visit's stream after 45 s | `curl` would leave, and an `EventSource` or a client of 0.3 might leave and join each time |
| **End it if the client has offered to renew it** | Built. The Rust client opens the next stream after 15 s, and only then drops the last |

**What is left.** A stream that makes no such offer cannot be told from a live one.
**Cost.** One request every 15 s for each Rust visitor that uses no WebSocket. It does not reach the object.

**Test.** `a_visitor_whose_client_has_frozen_leaves_and_an_idle_one_stays`, which failed before.
