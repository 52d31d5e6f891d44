# With no WebSockets, many TypeScript watches use up their user's request rate

Found by a model tester of the second fixes to the edge.

**How it showed.** One user had 80 watches, of the 100 allowed, behind an nginx that passes no WebSocket, and wrote twice a second. In 20 s, 8 of the 40 writes
got 429 and the watches stalled 48 times. With 20 or 48 watches neither happened.

**Cause.** Each watch read and tried a socket about once a second, and both count towards the user's 100 requests a second.
[The reads while a socket opens](chromium-watch-without-sockets.md), a3de6c9, add a fifth more reads.

**d031bd6** has it: with its client, 5 of 40 writes were refused.

**Fix.** A client's watches share one backoff for a socket that does not open. A watch no longer reads before each try as well as on its timer, and waits 1.5 to 2 s
at random, so that watches drift apart. With all 100 watches the tester's script counted 1,231 reads and 21 sockets in 20 s, with no 429 and no stall.

**Not chosen.** Reading every 3 s would leave more room, but older seat counts. Sparing polls from the rate would let any user read without limit.

**Cost.** With no socket, the shop's counts were up to 1.8 s old in Chromium, against 1.5 s. A user with 100 watches in each of two pages can still use up the rate.

**Test.** "with no socket, a user's 100 watches leave room in the user's rate" failed before the fix. Its bounds are on requests for each second that passed, so load cannot fail it.
