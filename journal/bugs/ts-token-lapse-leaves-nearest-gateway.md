# Each lapse of a watch's token moved a TypeScript client's calls to the next gateway

Covers `ts-token-lapse-leaves-nearest-gateway`. Found by the model tester of the clients.

**How it showed.** On five healthy nodes, calls went one gateway further from their user at each lapse. Behind a proxy that passes no WebSocket, each failed socket did the same.

**Cause.** Every end of the watches' socket counted as a failure of its gateway.

**Fix.** A close for the token does not count, and nor does a socket that never opened. The read that follows moves on if the gateway has really failed.
The [first fix](ts-new-watch-expired-socket.md) covered only the token.

**Still so.** An open socket that breaks for another reason moves the client on, and this client, unlike the Rust one, does not come back.

**Test.** "a token that lapses on a socket costs neither the watch nor its gateway" and "a socket that cannot open moves no call off its gateway", which failed before.

**Cost.** Where only the nearest gateway passes no sockets, its watches stay there and read at least every 2 s.
