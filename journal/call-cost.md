# What a call costs its client

## Problem

The TypeScript client spent over 500 µs of CPU on a call, so one Node process made about 2,200 a second.
The Rust client spent about 50 µs, with the load generator around it.

## Method

`clients/typescript/bench/call-cost.ts` and the Rust example `call_cost` write and read registers through one node of
`topologies/one-room.json`, and read both processes' CPU time from the kernel. Values are arrays of small objects, about
100 bytes each. The machine was shared and overloaded, so there are no latencies here. Figures are µs for each call,
**client / gateway**, and medians of three alternating runs. Runs were mostly within 30% of each other, with some outliers of two
or three times. A gateway's figure includes running the object and leading its commits.

## Node 20

Three rivals to `fetch` were built behind one interface in `1e383a3`.

| Plain | `fetch` | `node:http2` | undici's dispatcher | **WebSocket** |
|---|---|---|---|---|
| Read 100 B, 64 in flight | 367 / 81 | 77 / 13 | 42 / 21 | **12 / 6** |
| Write 100 B, 64 in flight | 834 / 195 | 98 / 26 | 57 / 38 | **17 / 16** |
| Read 100 B, alone | 358 / 73 | 170 / 83 | 86 / 49 | **74 / 56** |
| Write 100 B, alone | 619 / 288 | 251 / 267 | 147 / 247 | **109 / 235** |
| Read 5 kB, 8 in flight | 339 / 109 | 122 / 47 | 67 / 43 | **44 / 34** |
| Write 5 kB, 8 in flight | 547 / 240 | 127 / 146 | 103 / 159 | **60 / 120** |
| Read 100 kB, 8 in flight | 858 / 551 | 829 / 549 | 644 / 440 | **667 / 524** |
| Write 100 kB, 8 in flight | 1,371 / 1,774 | 605 / 1,822 | 656 / 1,633 | **815 / 1,786** |

| HTTPS, with a token | `fetch` | `node:http2` | undici's dispatcher | **WebSocket** |
|---|---|---|---|---|
| Read 100 B, 64 in flight | 413 / 92 | 85 / 16 | 62 / 27 | **14 / 7** |
| Write 100 B, 64 in flight | 1,025 / 222 | 96 / 30 | 87 / 47 | **20 / 18** |
| Read 100 B, alone | 424 / 93 | 194 / 95 | 128 / 73 | **84 / 57** |
| Write 100 B, alone | 728 / 315 | 280 / 284 | 184 / 258 | **149 / 237** |
| Read 100 kB, 8 in flight | 924 / 629 | 893 / 617 | 817 / 580 | **760 / 579** |
| Write 100 kB, 8 in flight | 1,529 / 1,828 | 720 / 1,995 | 757 / 1,710 | **888 / 1,818** |

The socket wins on small calls: it has no headers, and the calls of one turn of the event loop leave in one system call. It needs no new
dependency. It loses by up to a third on large writes, probably since `ws` masks each byte in JavaScript. An earlier sitting, under a load that
varied more, gave the socket 29 to 38 µs at 64 in flight, and undici 38 to 147.

## Rust

| Plain | HTTP/1.1 | HTTP/2 | WebSocket | **`Auto`** |
|---|---|---|---|---|
| Read 100 B, 32 in flight | 13 / 14 | 9.1 / 16 | 2.9 / 5.0 | **3.1 / 5.3** |
| Write 100 B, 32 in flight | 16 / 28 | 14 / 36 | 3.6 / 15 | **3.8 / 16** |
| Read 100 B, alone | 35 / 47 | 49 / 74 | 18 / 22 | **17 / 24** |
| Write 100 B, alone | 50 / 198 | 63 / 258 | 37 / 197 | **34 / 180** |
| Read 100 kB, 8 in flight | 213 / 519 | 224 / 547 | 221 / 469 | **230 / 489** |
| Write 100 kB, 8 in flight | 316 / 1,700 | 288 / 1,800 | 253 / 1,600 | **262 / 1,700** |

| HTTPS, with a token | HTTP/1.1 | HTTP/2 | WebSocket | **`Auto`** |
|---|---|---|---|---|
| Read 100 B, 32 in flight | 15 / 16 | 7.4 / 13 | 3.2 / 5.5 | **3.4 / 6.1** |
| Write 100 B, 32 in flight | 18 / 33 | 10 / 25 | 4.1 / 15 | **4.0 / 15** |
| Read 100 B, alone | 31 / 38 | 38 / 58 | 21 / 27 | **22 / 28** |
| Write 100 B, alone | 56 / 225 | 59 / 258 | 41 / 224 | **39 / 172** |
| Read 100 kB, 8 in flight | 269 / 590 | 279 / 604 | 269 / 550 | **268 / 557** |
| Write 100 kB, 8 in flight | 328 / 1,700 | 315 / 1,800 | 281 / 1,700 | **304 / 1,700** |

HTTP/2 was unlucky in the plain runs. Five closer pairs, in which the client's figures varied by under 11%, are the fairer comparison:

| 100 B, plain | HTTP/2 | `Auto` |
|---|---|---|
| Read, 32 in flight | 5.1 / 8.7 | 2.8 / 4.9 |
| Write, 32 in flight | 7.3 / 20 | 3.7 / 15 |
| Read, alone | 29 / 42 | 17 / 21 |
| Write, alone | 47 / 209 | 32 / 202 |

The profile over HTTP/2 was flat, with no function over 7%, so the client was not tuned: it takes the same design as in Node. For a call
that is alone, two thirds of that profile is the kernel, mostly waking the other side and going to sleep.

`roost bench` stays on HTTP/2 unless told otherwise, so that its figures compare with earlier ones. At 10,000 requests/s its generator took
29 · 42 · 43 µs a request over HTTP/2 and 41 · 35 · 24 over a WebSocket, which shows nothing either way.

## Why the socket is only a shortcut

A socket does not say why it failed to open, is bound to one token, and may be barred by a proxy. So **no call waits for it**. It is opened in the
background after 16 calls, each try that brings no answer doubles that number, and whatever cannot use it goes by HTTP. A short script
never opens one, and nor does a browser.

A write may be sent first as a frame and again over HTTP, so both must name the same key. A header trims blanks and a frame does not, so a key with
anything but visible ASCII never goes in a frame. A frame has no `Retry-After`, so the clients assume the one second that a node always gives.

## Left as it is

- At 100 kB the interface matters little. In the Rust client and at the gateway the time goes to JSON and to copies, and 98% of the gateway's is on one thread.
- Calls that stay on `fetch` cost what they did. Undici's dispatcher would make them cheaper, for a dependency and a third way to send.
