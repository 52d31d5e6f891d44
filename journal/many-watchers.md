# Many watchers on one node

An update woke all its watchers at once, on the driver's thread, so every call waited behind them. It was encoded once, but HTTP/1.1 and
WebSockets each copied it into a buffer that never shrank. The machine was crowded with other work, and "before" is `e6eafbd`.

## Time

A thread of their own for watchers would not do, since a browser's one connection carries its purchases too. So watchers are woken in slices
of about 0.2 ms, with the run queue between, and a crowd of them brings workers in.

`roost bench watchers --watchers 10000 --in-one-site --rate 10 --neighbour-rate 1000`. Nothing was refused in any run.

| The neighbours' p99, ms | Before | Now |
|---|---|---|
| HTTP/1.1, at a load of 40 on 32 cores | 542 | 14 · 90 |
| HTTP/2, the same | 188 | 18 |
| HTTP/1.1, at a load of 95 to 115, with one worker kept | 2,018 | 21 · 29 |
| The same without slices | | 161 |
| The same with no worker kept | | 20 |

**The target of 10 ms was not seen here.** The generator itself sent 4 to 16 ms late at its p99. The slices are what helps the neighbours.
One worker showed no gain, and on a starved machine it never looks full enough to be given a second. With one for every 4,096 watchers, the
median change was seen after 56 and 172 ms, at the lower load, against 45 before.

## Memory

HTTP/1.1 now writes from the shared buffer, and a WebSocket sends it in fragments. With `--watchers 3000 --value-bytes 500000 --protocol
http1` the fullest node's peak fell from 1,503 MiB to 73. The generator could not keep up with either, so there is no figure for delay.

What is left is the updates themselves: many distinct watches, or slow readers who each hold another version. One budget for both would let
slow readers stall everybody. So the latest and the superseded have 128 MiB each, and only those who hold the oldest lose their connections.
