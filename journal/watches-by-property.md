# Watches of a plainly written queue

## The problem

A watch already ran again only when a row that it read had changed. But a plain queue keeps `{ joined, admitted }` in one cell, so each join ran every buyer's watch of their place, on one thread.
10,000 watches filled that, and 100,000 stalled. The target is 170,000 on an 8-core node, with near writes under 10 ms. A model did this work.

## The roofline

A join changes no watcher's answer, so it should run none. An admission changes `admitted`, which all have used, so it runs them all. At 9 µs in the sandbox and 3 around it, that is 2 s of CPU.
A watch stalls once it is 2 s behind. So one thread cannot do, and on four the part that holds a lock must be under a quarter.

## Which properties a method used

| Option | |
|---|---|
| Getters on the row | Not built. A descriptor shows them, so a watch could answer otherwise than a read |
| Analysis of the source | Not built. It would miss any helper, and bundles that are deployed already |
| **A proxy, only in a watch's run** | Built. It notes each `get`. After any other trap the run's rows count whole. Only `structuredClone` can tell it from the row, so that stops the run, which is made again with no proxy |
| Note the bounds that a number was compared with, so that an admission wakes only those it admits | Not built. No proxy can stand for a number, and `position - admitted` changes for all anyway |

The record starts with the whole row, and is narrowed only after a run has ended well. So a mistake there costs a run and misses no change. Rust's rows count whole, since a struct cannot tell which fields were used.

## Threads

| Option | |
|---|---|
| Several cores of watches, each with a part of them | Not built. Each would follow the object and keep its own version of it, and the node would have to count them |
| **One core, whose turns go out in batches while they are quick** | Built. Helpers start only when the first thread is full |

With that, 45% of a run still held the lock or passed outputs on. Keeping the reads indexed while a watch runs again, and one visit to wake it, made that 34%.
On shared cores the same load then ran 60,000 to 64,000 a second on one core's time, where it was 30,000 to 38,000 on 0.8 to 0.9.

## Figures

170,000 watches of `position` over 40 WebSockets, at the queue's own 8-core node, with 500 joins a second. Quiet cores of a busy Xeon, one run, 6 s for each row.

| Admissions | Runs a second | Cores for watches | Stalls | Joins' p50 and p99, ms |
|---|---|---|---|---|
| None | 1,161 | 0.03 | 0 | 2.7, 5.5 |
| Every 2 s | 85,664 | 1.4 | 0 | 2.7, **17.4** |
| Each second | 171,109 | 2.9 | 0 | 2.7, 8.0 |

When all were admitted at once, 99% saw it within 1.23 s. The node's heap was 628 MiB. The row of 17.4 has the first admission, when the helpers start and fault their memory in. That is the likely cause, but it was not traced.

## What stands in the way

- An admission takes about a second to reach everybody, and with starved threads it stalls them. So a crowd should still watch one shared answer where it can.
- Waking 170,000 holds the lock for about a third of a second, by the profile, and other objects' watches wait for that.
- A real crowd has a connection each, which [costs more](crowds-that-watch.md) than its watches do.

## Tests

`watch/readers.rs` follows a generated history of rows against rerunning every method, and catches a planted bug. The sandbox's `watched_members.rs` compares thirteen ways to use a row with fresh reads on real nodes,
through writes, timers, deletes, a deploy and a move. The simulator's classes are in Rust, so it tests the batches and not the properties.
