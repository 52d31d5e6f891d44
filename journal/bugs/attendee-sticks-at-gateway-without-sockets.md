# A TypeScript attendee or listener sticks at a gateway with no WebSockets

A model tester found it, on real processes of 0.5.0.

**How to show it.** Give the client three gateways, the second behind an nginx that passes no WebSockets. Attend and listen, stop the first gateway, and broadcast. After 48 s no event had come and the attendee had left, since the third gateway was never tried. If nginx passes WebSockets, all is well. It showed in 2 runs of 2.

**Cause,** by reading. `Socket.break` blames no gateway for a socket that never opened, and leaves that to the watch's next read. For a watch that needs a socket, that read is `mintId`, which succeeds. So `WatchSockets.follow` stays at the current gateway.

**Fix.** Each listener and attendee goes on down the list of gateways after a socket has failed to open. Calls and plain watches stay, since a proxy with no sockets serves them well.

**Cost.** One socket that fails by chance leaves such a watch at a farther gateway, until that fails too.

**Test.** "an attendee goes past a gateway with no sockets, and its calls stay".
