# A cheap door

**Problem.** Client threads took 80 of a request's 208 µs at full size (dilated). With a connection for each buyer, four of them were full at 100,000 requests/s.
The aim was twice the roofline: 16 µs with a connection each, and 4 µs in batches. **It is missed.** Only a few percent came off a request on a busy thread. The one large gain came from waking fewer threads.

## The roofline, and where the time goes

A bare server in C, with no checks, takes 0.95 µs for a request in batches. With a connection each it takes 8 µs, nearly all in the kernel's `send` and `recv`. A site's mix adds 2 to 3 µs for snapshot reads' handlers and rows.

One client thread before these changes, by `perf`, in %:

| | In batches: 8 to 11 µs | 5,000 connections: 30 to 38 µs | Full size, dilated: 80 µs |
|---|---|---|---|
| The kernel, without the instrument's own calls | 3 | 25 | 13 |
| nghttp2 and its `malloc` | 25 | 20 | 17 |
| Heads, routes, checks and the reply | 46 | 23 | 25 |
| Snapshot reads | 18 | 10 | 10 |
| Tasks, wakers and wrappers; at full size also the instrument | 8 | 22 | 35 |

The same code costs three times as much with a connection each, and eight times at full size. So the cost is in cold caches. With 5,000 connections each object that a connection owns shows as about 1% of the thread, on its first load: that is 0.3 µs a miss.
At full size a thread woke 0.85 times for each request.

## Method

A generator in C sent a site's mix to one client thread, and checked only statuses. Builds stood side by side and took turns. Figures are that thread's µs for each request, and dots part runs.
**Both machines were noisy:** compilers shared the Xeon's last cache, and the EPYC's runs differ by a quarter. So no difference under a tenth is shown by one pair.

## What each change gains

| Xeon | In batches | 5,000 connections, saturated | The same at 25,000/s, with a browser's 13 more headers |
|---|---|---|---|
| Before | 8.0 · 8.0 | 30.1 · 30.3 | 40.8 · 37.9 |
| 1. Headers in one flat buffer | 7.6 · 7.3 | 28.8 · 28.3 | 35.8 · 36.6 |
| 2. And quiet waits, no tables when idle, an unindexed date and one inlet | 7.0 · 8.3 | 31.8 · 28.8 | 36.2 · 40.0 |
| And the session's scattered pieces fetched from a list (lost) | 7.6 · 8.4 | 31.6 · 28.2 | 34.6 · 39.9 |
| That, with huge pages (not kept) | 7.0 · 8.3 | 26.2 · 31.1 | 34.6 · 37.9 |
| That, in stages (lost) | 7.4 · 8.8 | 35.9 · 34.1 | 41.4 · 40.0 |

| EPYC, the mean of three runs | In batches | 5,000, saturated | At 25,000/s | As a browser |
|---|---|---|---|---|
| Before | 12.9 | 39.4 | 43.3 | 49.5 |
| 1 and 2, with the conversation in one box | 11.6 | 44.4 | 41.0 | 45.5 |
| 3. And the session in one block (reverted) | 11.6 | 45.1 | 39.0 | 44.0 |
| 4. And all of it fetched at once (reverted) | 12.2 | 39.0 | 37.8 | 42.6 |
| That, with no HPACK table for responses (not kept) | 12.0 | 39.2 | 38.8 | 38.0 |

| Xeon on a busier host, 5,000 saturated, the mean of seven runs | Few headers | As a browser |
|---|---|---|
| 1 | 41.3 | 51.5 |
| 1 to 3 | 47.1 | 55.3 |
| 1 to 4 | 43.4 | 47.8 |

| The same host, before and with 1 to 4 | Before | After |
|---|---|---|
| HTTP/2 with TLS and a token, in batches | 15.0 · 15.2 | 12.2 · 12.8 |
| The same on 5,000 connections, as a browser | 64.0 · 76.1 | 58.3 · 58.4 |
| WebSocket, in batches | 8.9 · 9.3 | 8.6 · 8.7 |
| WebSocket, 5,000 connections | 44.7 · 39.5 | 37.8 · 41.1 |
| HTTP/1.1, 5,000 connections | 41.5 · 51.6 | 45.6 · 44.5 |

1. **Flat headers** gain 6 to 8%. `HeaderMap` and `Uri` are built only for handlers and for hyper. All protocols share one `Head` and one `Response`, so no rule is written twice.
2. **Quiet waits.** Each poll of a connection locked the list of those who wait for the node's stop. A WebSocket's library cleared 4 KiB at each look for a message. Neither gain could be measured. The inlet replaced three wrappers, and lets a WebSocket drop hyper's buffer.
3. **One block** for each session's small pieces loses by itself, probably because a request's own pieces then come from cold memory too.
4. **Fetching** the block and the connection's other state at once wins that back. Together they gain 7% with a browser's headers, and nothing without. That does not pay for a heap of our own under a C parser of strangers' bytes, so both were reverted. They are in `0e9dd0d6`.
   Fetching a hundred scattered pieces from a list (`571b131e`) took 7% of the thread and won only that back.

Responses with no table would be about 60 bytes longer, and the profile leaves at most 3% to gain there.

### 5. Gathering

A thread that wakes for one request spends more on waking than on the request. So heavy connections now gather on as few threads as stay under half busy, and other nodes' reads go only to those.

| | On all four threads | Gathered |
|---|---|---|
| 8,000 requests/s on four connections: client threads' µs | 78.7 · 74.9 | 52.7 · 39.4 |
| Snapshot reads' p50 / p99, ms | 0.17 / 0.31 · 0.16 / 0.29 | 0.13 / 0.56 · 0.12 / 0.35 |
| One metro at peak, dilated, one run each: client threads' µs, and wake-ups | 80.5, 0.95 | 59.6, 0.49 |
| Near writes beyond their path, p50 / p99 | 1.90 / 3.62 | 1.74 / 3.48 |

In that dilated pair the machine was busier for the first, whose other threads cost a fifth more too. So only the wake-ups count there.
A rough run over WebSockets and a run with a paused machine, both dilated in one metro, had no wrong answer.

[Workers that came and went](client-threads.md) were deleted once, because a rush met a node that had none. Here the threads always exist and each connection keeps its home. All go home once a thread has worked for 2 ms with no break, and stay for 0.1 s at least.
A crowd of light connections never gathers, since each thread checks a token for itself. The price is that a handler which holds up a thread until the watchdog comes now holds up all gathered connections.

## At 100,000 requests/s a site

The target is a p99 under 10 ms with 5,000 buyers on each eight-core node, dilated. **It is missed.** The generator needs 25,580 open files for that and was allowed 20,000, so these runs have 3,800 buyers.
They are single runs at different times, and "after" is `0e9dd0d6`, which has the round's other changes too. Every answer was right.

| Dilated | Near writes' p50 / p99, ms | Client threads' µs | Busy |
|---|---|---|---|
| Before, beside compilers | 41 / 700 | 39.5 | 100% |
| After, beside more compilers | 60 / unsent | 45.7 | 99% |
| After, beside fewer; two nodes passed eight cores for a moment | 7.2 / 102 | 37.9 | 95% |
| After, on cores of its own; the generator's two threads fell behind | Not valid | 32.1 | 79% |

Side by side on a busy machine at 70,000, both builds filled their client threads at 56 µs. A run on a quiet machine, with `-- --threads 8`, is still to be made.

## What was not built, and wrong guesses

- **The staged loop.** A prototype with its own codec and no defences had doubled a thread's rate, and I expected much of that from its stages. I had each connection yield after its read and before its write, so that a thread read all, routed all, and then wrote all.
  That ("Try serving HTTP/2 connections in stages", reverted) was 15% slower, probably since each stage is one more visit to a connection that has left the cache. The prototype's connection had a few hundred bytes of state, where nghttp2, tokio and our own defences have several KiB. A loop with its own `epoll` was not tried.
- **Fewer system calls.** Two of the three are the `recv` and the `send`, and entering the kernel is under 1% of the thread. The rest is TCP, which `io_uring` would not spare.
- **Allocations.** I expected the 28 to matter. The allocators were under 8% of a thread in batches, and 3% with a connection each.
- **Writes ahead of snapshot reads.** At full size there is no pile to pass: a thread finds 1.2 requests each time that it wakes. Answers are already sent before a connection is read.
- **One wake-up from the driver, passed on by the client threads.** Waking them is 1% of the driver, and each hop would add 40 µs to an answer.

## What stands in the way now

With 5,000 connections the kernel is 27 to 36% of a thread, which is half of the aim by itself. nghttp2 is a fifth, routes and the reply a sixth, and tokio's tasks and readiness an eighth. No function has over 4%.
A WebSocket, whose framing costs next to nothing, is only about 15% cheaper there. So a codec of our own would not reach the aim either. That would take a connection whose whole state is a few cache lines, outside tokio, and calls that look up their class and method once rather than five times.
