# After a `problem` event, the manual's page called its old value current

Found by a model tester of the clients, in Chromium.

**How it showed.** A hall was deleted while one of its seats was watched. The page was marked stale, the next heartbeat cleared that, and the seat stayed held for good.

**Cause.** `current` vouches for the stream's last answer, which was the refusal. The manual's code took it for the last message.

**Fix.** That code now remembers whether the last answer was a result. It costs nothing.

**Not chosen.** The node could send `stalled` while a method refuses. But a refusal is an answer like any other, and the Rust client would leave a healthy node.

**Test.** "the manual's EventSource stays stale for as long as its method refuses" runs the manual's own code in Chromium.
