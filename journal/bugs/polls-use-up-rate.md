# With no WebSockets, many TypeScript watches use up their user's request rate

**Open.** Found by a model tester of the second fixes to the edge.

**How it showed.** One user had 80 watches, of the 100 allowed, behind an nginx that passes no WebSocket, and wrote twice a second. In 20 s, 8 of the 40 writes
got 429 and the watches stalled 48 times. With 20 or 48 watches neither happened.

**Cause.** Each watch reads and tries a socket about once a second, and both count towards the user's 100 requests a second.
[The reads while a socket opens](chromium-watch-without-sockets.md), a3de6c9, add a fifth more reads.

**d031bd6** has it: with its client, 5 of 40 writes were refused.

**A fix.** Not tried. A client's watches could share one backoff for the socket. Reading less often has a trap: a read vouches for a watch for only 3 s.

**Test.** None. The rate comes from real sockets and backoffs on a real clock, and a count on a loaded machine would sometimes stay under the limit.
A test needs a scripted socket and mocked timers.
