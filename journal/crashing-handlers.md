# A handler that crashes must stop nothing else

## The problem

A model that tried Roost as a user wrote a method which follows referrals by recursion, and had two users refer each other. The stack overflowed, which aborts a
Rust process, and the gateway took the call to each next owner. With no supervisor, one GET killed three of five nodes in 4 s. With one, a single timer caused 32
deaths in a minute, and its object could not be deleted. No log named a class, a method or an object.

## Who is to blame

| Option | Verdict |
|---|---|
| Note each turn in a mapped file, and blame what the next start finds there | A kill leaves the same note. On a busy node it would blame the hottest call |
| A gateway gives up on a call that two owners died with | A site's outage looks the same. Clients repeat calls, and a timer has no gateway |
| Run handlers in another process | Every read of a row would cross it. Weighed on paper only |
| **The thread that faults names its work, in a signal handler** | Built. The kernel says whether a signal came from that thread's own instruction or `raise` |

`signal-hook` refuses SIGSEGV and does not ask for the alternate stack, so this is the node's first `unsafe` code. The handler replaces the standard library's,
which would call `abort` and so put a second signal frame on a small stack.

A task that an effect or a route spawns ran on one runtime for all of them, and Tokio's hooks that could say who spawned it are unstable. So each handler now has a runtime of its own,
at one thread and four files each, and a crash there blocks the whole handler. A spawned task that blocks now holds up only its own handler, too.

## What becomes of the node

The first plan was to write a note, tell the peers and die. Three things spoke against it.

1. **Watches and routes run on many nodes at once.** One write makes five nodes evaluate the same watch within a millisecond. No news is fast enough, so a design in which
   the node dies at the fault loses the metro.
2. **A signal handler cannot speak TLS.** A datagram would need a new port in every firewall, and keys of its own.
3. **With no supervisor, deaths add up** over separate bugs.

So the thread just never leaves its signal handler. To the rest of the node that is a handler that hangs, [which it already survives](hung-handlers.md), and the news goes over
the ordinary links. That is sound: no code can tell it from a thread that is never scheduled again.

It is not healthy, since the thread may hold a lock of the allocator or the store. So the node drains, stops cleanly and calls `execve` on itself. Neighbours take turns by the order of
their crashes, and none goes while its shards cannot spare it. The crashed thread is the dead man's switch: if the node stops raising a counter, the thread calls `execve`
itself, which is async-signal-safe. The fresh process tells its four neighbours before it opens its disk. After a bad address it does that at once, since a core whose memory may be
damaged must not vote.

On five dev nodes with jemalloc, in a debug build, on 32 cores under a load of 60. Each row is ten fresh clusters, with the stack's depth shifted at random, one bad GET, and a
writer to another object of the same owner:

| The bad call | Crashes in each run | Orderly restarts | It is refused after | Slowest other write | Failed writes |
|---|---|---|---|---|---|
| Plain recursion | 1 | 10 | 0.05 to 0.07 s | 0.04 to 0.25 s | 0 |
| Recursion through a table | 1 | 10 | 0.05 to 0.07 s | 0.03 to 0.06 s | 0 |
| Recursion that allocates | 1 | 9 | 0.05 to 0.08 s | 0.06 s, and once 0.92 s | 0 |
| A bad address | 1 | 0 | 0.75 to 0.91 s | 0.76 to 0.95 s | 0 |

The one slow run was most likely an overflow inside the allocator, under its lock. The tests' nodes then used glibc's allocator, where that is the usual case, and a watch then made two nodes
restart together. The guess that the switch was answer enough was wrong. So the allocator is now wrapped, and a thread with under 32 KiB of stack counts as overflowed before it goes in.
With jemalloc, nodes stood still in 1 of 50 runs before and 0 of 40 after, which is too few to show a gain. The test of watches now uses an allocator that always holds a lock, and demands an orderly restart of every node.

The script that first showed the bug, on ten nodes:

| Case | Processes that ended, before | After | Other writes that failed, before | After |
|---|---|---|---|---|
| One GET | 5 | 0 | 0 of 150 | 0 |
| Two GETs a second | 23 | 0 | 44 of 200 | 0 |
| One timer | 32 | 0 | 35 of 600 | 0 |

It does not count a node's own restart. The object can be deleted.

## What it costs

In an optimised loop, naming the work takes 4.5 ns, and the check of the stack adds 0.3 to 0.4 ns to the 3.5 ns of an allocation and its release. While nothing is blocked, the test for a block is one
atomic load. A whole request was not timed before and after. On 30 dev nodes, `roost block` takes 0.05 s and `unblock` 0.09 s.

## Where blocks are kept

The ledger was the obvious place, and is the wrong one. A write to it takes a failover if the crashed node led its shard, it may be the very shard that has stopped, and release 0.2.0 cannot
read a new amendment. Blocks are a set that only grows, with the ids of lifted ones beside it. A link sends it ahead of its next message, so a gateway that knows of a block tells
the next owner before it retries. It rides in a frame of configuration news with no change, whose extra member 0.2.0 ignores. So blocks hold from a node's upgrade on, and only the
verdict `Blocked` waits for wire version 6.

## How much to block, and until when

Blocking the method on its object would let one buyer's odd arguments end a sale. Blocking only exact calls would let a client restart nodes for ever by varying them. So a block starts
as the exact call, covers the object at the second, and covers the tenant's method at the third object. Those numbers are judgement, and were not measured.

A model that tested this then showed that one user could still end a sale: two bad calls shut the hall for everyone, and three objects of their own the whole method.
So a user's crashes now widen only that user's block, and just the first counts towards anyone else's. The price is that each of the first few users restarts up to four nodes.
A server's calls cannot be told apart in that way, so two bad ones that it passes on still shut the method on that object, [though only for that server](bugs/two-crashes-block-everyone.md).

A block that lapsed with time would crash a node each time. One that waited for an operator would make a fixed deploy look broken. So a crash blocks only the binary that had it, by its hash.
The manifest's digest would not do, since a fix seldom changes a shape.

Blocked work fails as a panic does, so failed work needed no new cause or format. A blocked request is declined and not answered, because an answer would be kept under its key.
If an earlier try went to a node that died, its outcome stays `unknown`.

## What went wrong on the way

- A blocked watch first got the final 500 that a call gets. The node's own restart then made its watchers reconnect, which ended their streams. It is now a retryable 503.
- The switch first fired after any half second of silence. A starved node whose shards could not spare it would then have restarted and stopped them. Now that holds only until the peers
  have had time to hear, and then it is 5 s.
- A node whose links or disk waited for the crashed thread's lock could never have drained, and so never restarted. One that sees none of its shards serve now restarts anyway.

## What is left

- A thread that the app starts itself has no work to name.
- Nodes that must restart at once do not take turns. If three of a shard's members do so together, it waits for them, and for a dead site too if there is one.
- A lock that only some thread other than the core's needs is noticed by nobody, and holds that thread until the restart.
