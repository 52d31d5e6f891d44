# A starved node refuses a call after more than 5 s

**Open.** Covers K26, seen in [the audit](../audit.md).

**How it showed.** Of a crowd's 813,024 posts, 225 got their 503 after 5.1 to 5.2 s. A node's thread waited up to 0.7 s for a core in such runs.

**Cause.** A gateway gives up 4.4 s after it reads a request, so 0.6 s must cover all the time in sockets and without a core.

**A fix.** Count from the request's arrival, or leave more slack. Neither helps a node that has no core when the time is up.

**Test.** `known_bug_a_starved_gateway_refuses_a_call_within_five_seconds` pauses a gateway for 0.7 s with a request unread. It shows the cause, and not the
crowd.
