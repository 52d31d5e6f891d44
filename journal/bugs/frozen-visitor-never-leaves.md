# A frozen client stayed present

**Open.** Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** A process that attended by all three transports got SIGSTOP. Its visitors were still there 150 s later.

**Cause,** by reading. Its kernel goes on taking heartbeats, and the node expects no answer to its pings.

**To try.** Close a socket or an HTTP/2 connection after 30 s with no pong. No fix has been tried, and it has no test.
