# HTTP/2 by nghttp2

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

**Problem.** Client threads took [39 of a request's 90 µs](request-costs.md), and `h2`, hyper and tokio were 45% of that. The target was a third of the whole. **It is missed by far.**

## Options

Servers that only answer with a node's headers, under `callgrind`. `h2load` sent 20,000 requests, eight at a time. The Rust figures include about 4,500 for building the reply.

| | Instructions a request | |
|---|---|---|
| hyper, with a task for each stream | 35,700 | As it was |
| `h2` driven directly | 30,900 | Not built |
| **nghttp2, inside `nghttpd`** | 10,400, and 12,100 with the allocator and libc | Built |
| Frames and HPACK of our own | Not measured | Not built |

I expected the task for each stream to be the cost, and it is an eighth. The rest is inside `h2`: Huffman coding, searches of its table, copies of frames, and counts of streams under a lock.

nghttp2 is C, and parses what strangers send. It is also what curl and Node.js use. All `unsafe` is in two files of `roost-http2`, whose callbacks cannot reach the session.
It is still a quarter of a client thread. Our own protocol might save three fifths of that, about 5% of a node, and we would then own every defence against floods of frames.

## The design

One task serves a connection and polls only the streams that were woken. A pass sends the answers that are ready in one write, and then reads. A connection keeps no buffer of ours while it waits.
Requests still become `http::Request`s and go through the same routes as those of HTTP/1.1, so no rule is written twice. The Rust client uses the same crate, and builds no map of headers in either direction.

## What each change gained

Instructions and allocations of a client thread for each request, outside the kernel. A node ran under `callgrind`, and `h2load` sent it 4,000 requests, 32 at a time.
For that the build needs rustix's feature `use-libc-auxv`, without which it crashes as it looks for the clock.

| | A cached snapshot read | One that runs its handler | A write | The first, over HTTP/1.1 |
|---|---|---|---|---|
| hyper and `h2` | 55,000, 18 | 63,000, 23 | 56,800, 18 | 34,900, 21 |
| nghttp2, and one task | 42,500, 27 | 49,400, 31 | 43,600, 29 | 34,300, 21 |
| And four small changes | 41,400, 26 | 47,000, 29 | 42,600, 28 | 35,300, 20 |

Those four were not counted apart. Each thread keeps the build's gaps, for which every handler took a shared lock. Two header values are built on the stack. The node checks requests in nghttp2's place, and it joins cookies.
The changes to the Rust client were not counted. The generator's time for each request stayed at 23 µs, since it too spends what it saves on smaller rounds.

In time, one client thread under the whole on-sale at 35,000 requests/s took 26.8 µs a request before and 21.5 after. That is one pair of runs without LTO, on a busy machine.
With release builds on a 32-core machine whose host was busy, each under its own generator:

| 50,000 a site | Before | After |
|---|---|---|
| Snapshot reads, p50 in ms | 4.1 · 5.2 · 8.3 | 2.5 · 2.2 · 2.0 |
| Near writes, p50 | 11.9 · 16.8 · 20.0 | 14.1 · 12.7 · 11.6 |
| Requests/s for each core | 13,250 · 13,820 · 13,620 | 14,370 · 14,000 · 13,750 |

At 25,000 the CPU for each request did not change. A thread with time to spare wakes more often and writes smaller packets, and a write to a socket costs about as much as a request. So a saving shows as a shorter wait.

## What is left

A client thread at 25,000 requests/s, by `perf`:

| | Share |
|---|---|
| The kernel: writes 14, waiting for events 7, reads 3 | 24% |
| nghttp2, of which decoding headers is 8 | 22% |
| Our routes, checks and reply | 21% |
| The snapshot read: handler 7, rows 5, cache of answers 2 | 16% |
| Building the request's head and future | 7% |
| The rest | 10% |

No function of ours has over 3%. The 3 to 6 µs of a bare HTTP/2 server are the first two rows in large batches. A third of the old cost would need our own protocol, and calls that bypass the `http` crate's types.
The gateway is as flat, at about 12% of the driver, and was left alone.

A later profile, at 10,000 requests/s, was as flat: the kernel 22%, nghttp2 with our callbacks 20%, routes and reply 17%, handlers with their reads 14%, and finding rows 11%. At 50,000 the threads take 36 µs a request, and at 25,000 they take 51.
So a further request costs about 21 µs, and the rest is spent on small batches because there is time for it. A bare server's 3 to 6 µs and the handlers' 5 put the roofline near 10. Nothing was cut, since the largest function outside the kernel, Huffman decoding, has 4.5%.

Over HTTP/1.1 a request has a packet of its own, and the kernel is half of the thread. hyper seemed to spend 5% on room for 1,000 headers, but only in builds with `lto = "off"`.
Neither it nor the WebSocket was changed.

## What nghttp2 does unasked

| By default it | Which would | So |
|---|---|---|
| Skips a field with a bad character | Run a write without its idempotency key | The stream is reset |
| Ends the connection for one wrong `Content-Length` | Drop all of a proxy's users. A model that tested the node found this | The node checks requests itself |
| Ends a connection that resets over 33 streams a second, after 1,000 | Do the same when users leave their pages | The limit is 100,000 |
| Drops a head of over 64 KiB that it is given to send | Leave the client waiting | There is no such limit |
| Hashes streams' ids with a seed of zero | Let a client choose ids that collide | The seed is random |
| Ends the connection for one name or value of over 64 KiB, and has no option for that | Drop all of a proxy's users, where 0.2.0 answered 431 | A head that spans frames is held, and such a string is replaced by one of 64 KiB |

For the last we could have patched the library, and would then have had to carry a copy of it. The filter reads only frames' headers, unless a head is over 64 KiB.
A second reader (a model) found no way to make it panic, loop or put the two ends' tables out of step. An unfinished head holds up to 256 KiB, which no share of memory counts.

## Fuzzing

The target `http2` ran for seven minutes on two cores, with nghttp2 itself under AddressSanitizer: 2.6 million inputs, and no failure. Its coverage was still growing slowly. It drives the sessions, and not the node's code above them.
