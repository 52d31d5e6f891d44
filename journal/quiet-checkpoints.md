# Quiet checkpoints

## The problem

A study saw each checkpoint end in a spike of 22 to 61 ms, and jemalloc spend 30 to 55 ms in `madvise` at that time. A checkpoint frees a generation of rows, of 100 MiB or more.
jemalloc gives freed pages back over 10 s. Each call interrupts every core that runs the node, and the next generation faults the same pages in again.

## Options

One metro at 40,000 requests/s a site, five cores a node, undilated, with no slow link, on a 32-core EPYC machine with one disk. The settings took turns, three runs each. A preloaded library timed every `madvise`.

| Before the threads were redesigned, 36 s | Near writes' p99, ms | p99.9 | Given back by five nodes |
|---|---|---|---|
| Over 10 s, the default | 26.3 · 22.5 · 20.0 | 93 · 68 · 53 | 1.3 to 1.7 GiB, in 26,000 to 38,000 calls and 1.2 to 1.7 s |
| Never | 18.4 · 20.2 · 17.7 | 42 · 40 · 41 | None |
| Never, and with huge pages | 18.9 · 19.7 · 14.8 | 40 · 52 · 25 | None |

| At 0cd20eae, 30 s, traced | p99 | p99.9 | Worst second's p99, after the first two | Given back |
|---|---|---|---|---|
| Over 10 s | 16.5 · 12.2 · 11.0 | 40 · 30 · 17 | 41 · 35 · 18 | 1.2 to 1.4 GiB |
| **Over 60 s** | 11.6 · 11.3 · 11.9 | 19 · 21 · 20 | 16 · 16 · 19 | 0.6 to 0.7 GiB |
| That, with the data in memory | 10.6 · 10.3 · 9.6 | 20 · 17 · 17 | 12 · 13 · 22 | 0.5 to 0.8 GiB |

**Chosen: 60 s.** It is one setting, it outlasts the 18 to 42 s between checkpoints, and an idle node still shrinks, a minute later. It removes the bad seconds. The median run's p99 hardly moves.
"Never, until the node is idle" would need a rule for idle, and would keep a rush's peak for as long as any load lasts.
Huge pages gained 1 to 2% of processor time, and a first touch took up to 15 ms.

## Wrong guesses

- That purging was the whole spike. With none at all, most seconds still had a write of 20 ms or more.
- That a large free purges at once, on the thread that frees it. This jemalloc leaves that to its background thread too.

## What stands in the way

In every run some owner's reply takes 50 to 90 ms, though no round takes over 9 ms and no sync over 14. So an object's queue falls behind, or it waits for a move. That is not traced.
The disk that the five nodes share costs about 1 ms at p99, and each node uses four of its five cores. **The target of 10 ms beside background work is still missed at this load.**
