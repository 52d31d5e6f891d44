# With no WebSockets, Chromium's healthy watches were called stalled

Found by a model tester of the fix that gave watches [a status](../watch-status.md).

**How it showed.** Behind an nginx that passes no WebSocket, the shop's seat counts were up to 5.6 s old, and its warning came 7 to 13 times in a minute.

**Cause.** A watch read again only once its socket had failed. Chromium seems to hold each new socket back for up to 5 s after repeated failures
(not measured apart), and a read vouches for only 3 s. The first fix was tested in Node, where a socket fails at once.

**Fix.** From a connection's first read until its socket is heard from, the watch also reads every 1.5 s. That spans the wait before the next attempt too,
or the two waits would add up. Contact aborts a read in flight, whose 3 s would otherwise run out on a healthy socket.
In the tester's script, with nginx serving the new `shop.js`, counts were at most 1.5 s old and no warning came (one run).

**Not chosen.** A longer grace would hide the warning and leave the counts old.

**Cost.** Up to one more snapshot read in 1.5 s for each watch with no socket. The load was not measured.

**Tests.** `watch-opening.test.ts`. Five older tests counted on the order of their reads, and at first stopped the interval timers, which a model reviewer
judged weaker. They now run with polling on, and their gateways answer by the kind of request. [A later fix](polls-use-up-rate.md) changed the times above.
