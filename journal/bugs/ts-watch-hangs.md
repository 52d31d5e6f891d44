# A TypeScript watch stopped for good, with no error

Covers `clients/ts-watch-hangs-after-stall` and `clients/ts-watch-hangs-after-partition`. Found by the model tester of the clients.

**How it showed.** After a stall of 1.5 s a watch showed old counts for ever. After a partition, up to 19 of 20 healthy watches stopped with the one that was cut off.

**Cause.** Errors and answers shared one slot. `ws` delivers messages while it closes, so a late answer overwrote the error, and the watch then waited on a dead socket.
One object's 503 broke the socket of all.

**Fix.** The feed runs apart from the loop, and an error ends its subscription at once, so it never waits in the slot. A broken socket forgets its watches.
A 503 moves only its own watch.

The socket still opens only when a second answer is asked for. Opening it at once would keep alive a program that takes one answer and drops the watch.

**Test.** "an update that follows an error does not stop a busy loop's watch", which hung before, and "one object's stall leaves the socket's other watches alone", which failed.

**Cost.** A client may hold sockets to several gateways. A watch that is dropped after its second answer without being ended now keeps reconnecting.
