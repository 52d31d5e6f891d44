# Every queue in a node

Queues with no deadline made calls wait [31 s](bugs/snapshot-queue.md), and a method serve nobody for [12 s after its load](bugs/slow-method-backlog.md). So a model
listed them all, by reading the code and its constants. The list was not checked by measuring. The manual has the limits that users meet, in
[HTTP](../docs/reference/http.md#limits), [routing](../docs/internals/routing.md#bounds) and [classes](../docs/reference/classes.md#slow-handlers).

The rule: a queue of calls has a deadline and shares, and refuses only what has not run. A queue of accepted work drops nothing, and pushes back on the requests that
feed it. A queue between nodes may drop, since its sender tries again.

## On a call's way

| Queue | Bound | Deadline | Shares |
|---|---|---|---|
| Connections not yet accepted | 8,192 | None: it is the kernel's | None |
| Open connections | 100,000 | 10 s of silence, then 2 minutes | Idle ones are closed first |
| A connection's unparsed bytes (`intake.rs`) | 4 MiB, and 64 MiB in all | Shed once they stand at 100 ms | Each connection gets 16 KiB in turn |
| HTTP/2 streams | 16,384 on a connection, 250,000 in all, 50,000 stalled | 30 s without reading | Those with most stalled are closed |
| Bodies over 2 KiB (`memory.rs`) | 256 MiB, a reserve of 64 MiB, and 384 MiB of overdrafts | 30 s to send, or without reading | By caller, tenant, address and connection |
| The runtime's run queue (`admission.rs`) | 50,000 calls in progress | Shed once it stands at 100 ms | Only each caller's rate |
| The driver's inbox | Workers wait at 1,024 | Emptied in every round | None |
| A gateway's requests, sent or waiting for a leader | 64 MiB of small ones and 128 MiB of large, and 32 MiB of each with no leader | 4 s from arrival | Large ones by flow and object. Whoever an owner refuses is held back |
| Of those, the ones that a failover held up (`backlog.rs`) | The same | 750 ms | Oldest first, behind new requests |
| Requests and messages held for a shard that is changing its leader (`dispatcher.rs`) | 1,024 | 1 s for a message, and a handover's time for a request | None |
| Answers held for news of their commit (`commit_gate.rs`) | Only the tries that are in progress | 5 s | None |
| Snapshot reads that wait for a turn (`ready.rs`) | The node's calls in progress | 1 s, and 120 ms for another gateway's | By caller, then object |
| Those that wait for a copy, or for a holder | The same | 100 ms; a round trip and 120 ms | None needed |
| Writes that wait for an export's cut (`barrier.rs`) | 65,536 in a shard, and in bytes only by their gateways | 3.6 s | None |
| An object's requests, and those that outran their object (`input.rs`) | 16 MiB of small ones and 16 MiB of large in a shard | 1 s, or 3 s behind timers. Shed once they stand at 100 ms | Half for a flow, three quarters for an object. Time by flow |
| Objects that want a turn (`run_queue.rs`) | Each object once | Their requests' | Shards take turns, and so do objects. Background work is offered one turn in eight |
| Turns for the helper thread | 256, and then the driver runs them | A helper that sticks is replaced in 40 ms | None |
| Turns that wait for the build to be admitted | 4,096, and one task for each object | Only their gateways' | None |
| A slow method's turns (`aside.rs`) | A few for each object | 2 s, or 0.4 s in overload. None for tasks | By method, then caller. Tasks get every other turn |
| A running turn | 4 threads for a method, and 16 with the lost | 8 s. None for tasks | By method |
| Replies that wait for their commit (`output.rs`) | No turn starts while 2 MiB of the log are uncommitted | The leader's lease | In the log's order |
| Edge handlers (`pool.rs`) | 10,000 | 4 s to begin, 30 s to end | 16 threads for each route |

## Accepted work

| Queue | Bound | Deadline | Shares |
|---|---|---|---|
| An object's timers, messages and callbacks | On disk. One batch of 64 KiB from each sender | None | Due timers first, then by time |
| An object's unsent messages and failed work | Requests are refused at 100,000, and tasks put off at 200,000 | None | For each object |
| Mail that waits for an address | 256 MiB or 100,000 receivers in a shard | None | 64 MiB for receivers that are out of reach |
| A shard's channels | 64 MiB, and 4 MiB in flight to each shard | None | A window for each shard |
| Effects that wait (`effect_queue.rs`) | Requests are refused at 8,192. At most 100,000 in memory, and the rest on disk | None | First come first served |
| Effects that run | 1,024 | 10 s, unless it blocks | 16 threads for each effect |

## The rest

| Queue | Bound | Deadline | Shares |
|---|---|---|---|
| A link's outbox | 4, 32 and 16 MiB by priority, and 256 MiB over all links | The link's silence | By priority |
| Messages for a thread of links | 16,384, and as many again that keep leases | Emptied in every round | None |
| Messages from it | What it reads in 20 ms | 4 ms, and then the driver takes all | None |
| Packets kept for a second copy | 4 MiB, and then the oldest go | Their acknowledgement | None |
| Entries on their way to a follower | 2 MiB | None | A window for each follower |
| What the links' thread has read | 16 readings, and then it stops reading | Emptied in every round | None |
| Handshakes of peers | 1,024 | Each times out | None |
| Watches' updates | 128 MiB of the latest, and 128 MiB of older ones | Stalled after 2 s, closed after 30 s unread | A watch keeps only its newest |
| Watches that wait for a turn or a poll | One entry for each watch | Stalled after 2 s | Objects take turns, and polls have a window for each shard |
| Changed rows that wait for a checkpoint | A checkpoint starts at 128 MiB of log | None | None |
| Lines for the log | 1 MiB, and then they are dropped and counted | None | None |

## Gaps

- **Timers and other nodes' messages can lengthen the backlog of effects without limit**, on disk. `known_bug_timers_keep_a_backlog_of_effects_within_twice_its_limit`
  shows it. No fix was built, since each that was weighed is worse. A timer that is held back either holds its object's calls, for as long as the bank is slow, or lets
  them pass, which shows a hold that should have lapsed. Either way the same work waits on the same disk, as timers. To keep only 16,384 in memory would pass the test and
  change nothing. What would help is to refuse the request that sets the timer, but a node cannot know what a timer will do.
- The 1,024 places for effects, the 10,000 edge handlers and the 50,000 calls have no shares. An effect whose server hangs delays the others on its node.
- A gateway's room for small requests has no shares, though each caller has a rate.
- Turns that wait for the build to be admitted may run after their callers have had a 503, whose outcome was `unknown`.
- Time before a request is parsed does not count against its 4 s. Only the shedders bound it.
