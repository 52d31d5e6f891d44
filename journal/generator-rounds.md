# A generator for six times a site's peak

## The problem

The targets moved to 50,000 requests/s for each of five sites. The generator took 25 to 36 µs a request, and reported itself late from 25,000 a site.
It had a thread for each 5,000 requests/s, and each request cost a timer, a wake-up and a write of its own.

## Method

No build could yet take that load, so the generator was timed against a throwaway HTTP/2 server that answers at once with a node's headers. Its answers
are wrong, which the check duly says. It is not in the repository. The machines were virtual, and ran about half as fast as in earlier sittings.
CPU time for a request says little here: a thread with time to spare spends it on smaller rounds. So the figure is the rate at which it is still on time.

## What was tried

| Step | Load and threads | Late at p99 |
|---|---|---|
| As it was | 125,000/s on 2, beside compilers | 628 ms, a quarter unsent |
| Ticks of 0.1 ms, each by the next connection, and the client's changes below | 250,000/s on 5 | 314 to 518 ms |
| The same with no ticks, and with ticks of 0.2 ms | 250,000/s on 5 | 414 to 667, and 350 to 471 ms |
| The thread chooses the connection, once for each of its rounds | 125,000/s on 3, beside compilers | 623 ms |
| **And polls its calls itself, and sites are spread over threads by their shares** | The same | **0.37 ms** |
| The same | 170,000/s on 3 | 12.5 ms |

I expected the ticks to be the gain, and they were almost none. With a connection for each tick, a late thread still made a write for each, so being late saved it nothing.

The larger fault was a collapse. A thread that was behind started up to 128 calls for each pass of its runtime, which then polled 61 tasks. A call needs
two or three polls. So calls piled up unread, their memory left the caches, and the thread never caught up. Some p99s of over a second that looked like
the cluster's were probably this. Now the thread takes every answer that has come before it starts another round. The last step changed two things, which were not timed apart.

Three changes are in the Rust client, and none was timed by itself. Keys, sequences, stamps and least versions stay out of HPACK's table, whose searches were 5% of
a profile. A snapshot's reply is parsed once and not twice. A write's URL is built in one allocation.

## Where it stands

Three runs on a 32-core machine whose host was busy, the last of them least so. The p99 of lateness, in ms:

| Load | Cores | |
|---|---|---|
| The on-sale, 250,000/s | 7 | 2.6 · 3.7 · 0.36 |
| The on-sale, 500,000/s | 12 | 207 · 143 · 35 |
| One object, 150,000 keyed writes/s | 7 | 0.58 · 0.39 · 0.20 |
| One object, 500,000 keyed writes/s | 12 | 288 · 80 · 55 |

So a thread is full at about 42,000 requests/s, or 19 to 24 µs each, and **500,000 is missed**. The stand-in server was seconds late there too. Against 7224fecd at 50,000 a site, which
is overloaded, the generator on 7 cores fell 4.6 s behind, probably from its retries and the calls in flight. The WebSocket was not timed at these rates.

The profile is flat: copies 7 to 9%, clocks 3%, and nothing else over 2%. `h2` and `http` are about a third of the time outside the kernel. A writer of HTTP/2 frames for the generator alone
might take a fifth of the time, at the price of a second copy of keys, sessions and failover. It was not built.

The two generators never drove one build in turn, so figures from before this change do not compare with those after it.

## A connection for each buyer

The headline has three connections to a node at peak. With `--browsers 3000`, TLS and a token each, on five machines at peak, 7224fecd served 4,800 requests/s for each core
where it otherwise served 7,600 to 10,300. Its p50 was 6.5 ms and its p99 387, in one run, and that tail is unexplained. The tokens are servers', since the on-sale buys seats directly, so the rate limits of users are not in it.
A test bed reads no tokens and a production cluster emulates no distance, so on one machine this mode has no distances.
