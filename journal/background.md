# One budget for background work

## The problem

The slowest requests of a sale came from the node's own chores. Keys were swept row by row through the log. Timers shared
one queue with requests, 64 objects at a time, and 64 timers that never rested kept all others from ringing. Evictions,
two walks, the review of failed work and copies each had a pace of their own. Old attempts, held mail, imports and
exports had none.

## How it was measured

The machine's load average was 50 to 160 on 32 cores, so latencies mean little: bystanders' p99 was often over 100 ms
before any background work began. **The target of 10 ms is therefore not shown.** Instead, a preloaded `epoll_wait` noted
the driver's CPU time between two looks at its sockets. That is a *round*, and it is what a bystander waits for. Each
figure is one run on the busiest of ten nodes. "Before" is e6eafbd; "after" has other changes of the same day too.

| Workload | | Before | After |
|---|---|---|---|
| `key-expiry --rate 30000`, about 3 million keys | Longest round from minute 15 on | 64 ms | 3.3 ms |
| | CPU time in rounds over 5 ms | 9.2 s | 0 |
| `mass-lapse`, a million holds on one hall | Longest round | 36 and 91 ms | 9.9 ms |
| | CPU time in rounds over 5 ms | 4.7 and 6.2 s | 0.25 s |
| | The hall's calls | Slowest 15 s with retries; without, 12,553 refused in the run | Slowest 2.5 s; none refused once the holds lapsed |
| `mass-lapse --holds 200000 --halls 200000` | Longest round | 22 ms | 6.9 ms |
| | CPU time in rounds over 5 ms | 14.1 s | 0.1 s |
| `mass-delete --entries 3000000` | Longest round, on any node | 41 ms | 47 ms |

No count showed a lapsed hold in any run.

- **A million halls** gave no pair to compare. Before, the longest round was 25 ms, with 28 s in rounds over 5 ms. After,
  it was 27 ms and 2.2 s, but the machine was so full that a fifth of the requests went unanswered, and there were
  46 elections where the old build had none.
- **The delete is not settled.** In the new build the delete itself showed in no round. Ten seconds later the driver got no
  CPU for over a second, and long rounds followed, in a run with 35 elections against none. Both builds
  were overloaded before the delete. We do not know whether the machine or the checkpoint caused the stall. The old build
  did not show its stall of 5 s at this size. Apart from that pair, a log of 9.5 million entries was deleted by hand under
  6,000 appends/s. The answer took 8.5 ms, no round in the next 45 s took over 1.6 ms, and the cluster's folder shrank
  from 1,520 to 293 MiB.

## The scheduler

It holds no work, only a time for each job up to which its budget is spent. The copies' pacer was that already, so it
became one job of five. Weighed on paper:

- **A queue of closures or steps.** Work lives in rows, so that a new leader has nothing to rebuild. A second list of it
  would have to be kept true.
- **Strict priority, with no budget.** It finishes sooner on an idle node, but the followers and the checkpoints pay too,
  and they have requests of their own. With half the thread, a flood of timers can end later than it did.
- **One line for all jobs.** A timer would wait behind every page that had been booked.

A job wakes the node only when it has a whole slice again, or each step would cost an entry and a sync.

## Keys

Weighed on paper: generations by the calendar need no state, but a deploy that changes a lifetime would hide keys. A row
that lists them costs each cold object another read. So the list is in the header, where postcard encodes the old
`Option<Timestamp>` as the first two variants of a new enum. It travels with a move for nothing. Backups keep their
format, and an import sorts keys into generations.

Instructions for each keyed write, in all five simulated cores, by callgrind. Before is the parent of 372a404.

| | Before | After |
|---|---|---|
| A hot object, one generation | 72,000 | 72,400 |
| A hot object, two generations | 72,300 | 76,600 |
| A cold object | 82,400 | 84,600 |
| Expiring one of a hot object's keys | 17,900 | 130 |

So the write itself is 0.6 to 6% dearer, and a hot object's key costs 15 to 20% less over its life. We guessed that
a second lookup would be nearly free, since it always misses. It still walks every layer's tree.

At first a leader dropped no key in its first 15 minutes, so a shard whose leader changed more often kept them all ([since fixed](close-reading.md#a-fifth-reading-keys-background-work-and-regions)).

## A million holds on one hall

No scheduler can help the hall's own callers, since due timers run first and removing the holds takes 7 s. Letting calls
pass would have shown seats as held that were not. Counting the holds by their end would have cost every hold a write.
So the timer only reads and counts, which takes about a second, and a second timer removes the rows. The wait behind a
run of timers no longer counts as overload.

The first sweep took 64 rows every 2 ms, and had rounds of 17 and 19 ms. We think that it was often due again before a
call could pass. It now takes 32 every 3 ms.

## Waiting on the outside

The driver wrote the log to standard error itself, and a node whose pipe was full never became healthy. It also synced the
charter, under a lock that every new connection needs. Names were resolved on other threads already, but shared two
with exports and files.

The log's queue is written by hand, since it is bounded in bytes, holds no thread while it is empty, and can be flushed
from the two places that end the process at once. No library was tried.
