# A starved node refuses a call after more than 5 s

Covers K26, seen in [the audit](../audit.md).

**How it showed.** Of a crowd's 813,024 posts, 225 got their 503 after 5.1 to 5.2 s. A node's thread waited up to 0.7 s for a core in such runs.

**Cause.** A gateway gave up 4.4 s after it read a request, so 0.6 s had to cover all the time in sockets and without a core.

**Fix.** It gives up after 4 s, which leaves 1 s. So does a watch that has not started, which took 4.5 s. An export's longest barrier went from 4 s to 3.6 s with it, so that a write which waits there still has time to commit. The
first version of the fix missed that, and no test noticed: it was found while [listing the queues](../queues.md).

**Options not taken.** To count from the request's arrival needs the kernel's timestamps through TLS and HTTP/2, and misses a wait for a core at the other end,
when the time is up. To shorten the deadline only on a node that has lately stalled misses the first stall.

**Test.** `a_starved_gateway_refuses_a_call_within_five_seconds` pauses a gateway for 0.7 s with a request unread. It shows the cause. The crowd was not run again.

**Cost.** A call whose answer would have come after 4 to 4.4 s gets 503. A node that has no core for over 1 s is still late, which no deadline can mend.
