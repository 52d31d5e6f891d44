# A WebSocket that opens as its node restarts never stamps

Covers `socket-opened-at-restart-never-stamps`, found by the model tester of the edge's fixes.

**How it showed.** After an ordinary SIGTERM restart, a Rust WebSocket client connected before the node had found the time (at the second and the fourth restart
in two runs), and a watch kept the socket open. Later a TCP proxy stalled for 17 minutes with `put old` in it. The client finished that by another gateway
(version 51) and put `new` (52). The proxy resumed, and the register was `old` (53). With the time in the handshake, the copy got 412.

**Cause.** `Roost-Time` in the handshake meant two things: the time, and that the node accepts a `stamp` in a frame, which d031bd6 refuses. A node left it out
while its time was a guess, so both clients took it for an old one, and stamped nothing for the socket's life.

**Fix.** A node always sends the header, as 0 if it has no time. Both clients stamp on such a socket, and do not set their time by a 0.

**Considered, and dropped.** Refusing sockets until the time is found would shut out watchers for as long as a metro is short of a node. Sending the guess could
give a client a wrong time. A second header would say no more than the 0 does.

**Cost.** None. A proxy that strips the header from a handshake still makes the node look like an old one.

**Tests.** `a_node_without_the_time_says_that_its_sockets_take_stamps`, and "a node that has no time does not set the client's" in `stamps.test.ts`.
They test the cause. The 17-minute script was not run again.
