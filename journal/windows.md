# A full node keeps its excess at the gateways

## The problem

Limits were kept for each object, and each earned 200 requests a second at each gateway. One owner on one core, with keyed writes through four
gateways, showed what that does in 0.2.0. Thousands of writes a second that succeeded within 1 s:

| Offered | 30 | 60 | 90 | 120 | 150 |
|---|---|---|---|---|---|
| 10 objects | 30 | 60 | 73 | | 71 |
| 2,000 objects | 30 | 50 | 44 | 15 | 0.9 |

With 2,000 objects the gateways stopped under 0.1% of the excess. The owner spent its core on 108,000 refusals a second, and on tries that gateways repeated after 500 ms.

The figures of the first trials below were not kept. What stands here is what the commits and the stories show.

## A window for each shard (`498af4c3`)

| Option | Against it |
|---|---|
| The adaptive limit, for each node in place of each object | It learns only from refusals, which are the cost to be saved, and 240 gateways' allowances alone are 48,000 calls a second |
| A fixed number of calls in flight | It is too small for a far gateway and too large for 240 near ones |
| Credits that the owner hands out | Every call would pay for them, overloaded or not |
| **No limit until the shard says that it is behind, and then a window by Little's law** | Chosen. A gateway needs to know of no other |

The window is for a shard and not for a node, since a shard's thread or its log can be full while the node's other shards keep up.

**A long wait is not the sign.** Calls also wait for a slow handler, a timer or a move, and fewer calls to other objects would not help those. The sign is that the shard has not run out of work for 50 ms.

**Answers come in batches,** so one count of them says little of their rate. The rate is smoothed over four reviews (`f84c29d2`).

**A hot object's neighbours.** They first shared the window with it, with some headroom. They lost that whenever the window shrank, and two of 800 were refused after 182 ms.
They now have places of their own (`8ffd538f`).

**The thread that routes can be the full one.** It takes in all that has come, so no shard sees its queue. It shows only as long batches, so the node tells gateways how long those are.
Long batches also made round trips late, which the links took for a full network and answered with pauses. They now discount the node's own rounds.

**After a failover** the calls that waited are a burst of seconds of work. Held calls may wait 1 s then, or a node at 70% of its capacity would refuse some.

## On real processes

One node of five owns the objects, on one core. Keyed writes enter at the other four over WebSocket for 5 s, and are never retried. The gateways share six cores.
The machine was busy, and a core's speed swung by a third between runs. At 55,000 offered the owner was 93 to 96% busy, and itself made 56,000, 42,000 and 43,000 writes a second for the three rows. So 220,000 is four to five times its capacity.

| Objects | Thousands answered within 1 s, in the median second of three runs | Later than 1 s | Refused by the owner itself | p99 from 1 s after the end, ms | Other nodes' objects: p99, ms; refused |
|---|---|---|---|---|---|
| 1 | 62 · 66 · 70 | 0 | 0 | 11.5 · 7.7 · 6.3 | 24 · 22 · 21; none |
| 10 | 89 · 117 · 90, with a shard handed over | 0 | 0 | 6.2 · 9.7 · 7.7 | 147 · 111 · 200; 2 to 3% |
| 2,000 | 35 · 36 · 51 | 0 · 62 · 0 | Under 0.6% of the refusals | 10.7 · 6.8 · 12.7 | 49 · 51 · 79; none |

**Two parts of the target are missed.** With 2,000 objects two runs answered about 83% of the capacity, not 90. Other nodes' objects were harmed: their nodes' threads were 78 to 95% busy
as gateways, and with 10 objects one of them took a flooded shard too.

**A handover undid the window.** A new leader lifted it, and held calls could then wait 1 s. So a flood followed its shard, and with 2,000 objects 27,000 to 59,000 answers came after 1 s and the owner refused up to 45,000 itself.
A window whose held calls are late now outlasts a change of leader.

That change made nodes panic. A call that waited for the leader kept its place, and was then admitted a second time. One of the 300 random stories showed it, but I had run only the others.

### 2,000 objects again

After calls became cheaper and [turns kept a share of long rounds](surge-drill.md#a-collapse-that-the-drill-passed), on the same kind of bed, as means over 7 s. I did not time those two apart.
Just full, the owner made 46,000 and 43,000 writes a second. Offered 300,000 it made 57,000, 49,000 and 57,000, so 90% is met.
In the third run a neighbour took a shard: 84,000 a second were answered within 1 s and 640 later, and the gateways refused 7% of the calls to their own objects. In the others they refused none, at a p99 of 70 and 77 ms.

## A story that passed by luck

A hot object's neighbours were answered in 83 ms, against a limit of 100, so any stall of the store failed their story. Those 83 ms were the simulator's: it ran 64 turns in a round however dear they were,
where a driver stops after 1 ms. It now does the same, and they take 8 ms. Most seeds also draw checkpoints of a few KiB, with which the store sets the capacity, so the story for other seeds puts them off.

## What was left

- **Timers are not slowed.** A timer that is put off either lets calls pass it, which could show a hold that has lapsed, or stops its object for as long as some server hangs. A longer backlog seemed the least harm.
- **No limit was deleted.** The limit for each object still holds back callers of a slow handler, which closes no window, and all callers until `finish-upgrade`. The failover's pace is skipped while a window binds, and is needed otherwise.
- Full disks and narrow networks are as they were, and so is a flood that fills the gateways themselves.

## Timers rest

A third way to slow a timer was missed above. A timer must ring before anything else sees its object, but until then it may be late. So an object whose timer adds to a backlog is no longer woken by its alarms, and
anything else still wakes it. A timer that sets itself again then rings once for each result or call.

Stopping the object would also bound timers that were set beforehand, such as 24 on each of 1,000 objects, at the price of 429 for its callers. Each of those was an accepted request, so their number has an end,
and they were left as a known bug. Only stories have tried the rule, and no real process.

**A result must not wake it either.** Each callback let the timer ring first, so a timer that starts twenty effects made twenty for each one that ended. A resting object's own effects and their callbacks now wait
with its timers, and only a call or a message wakes it. Waking it for the results of its last ring alone would also bound it, but takes more state, and a timer that catches up on missed rings would get round that.

That mended the timers that were set beforehand too, which nobody expected. A ring's effect stood behind the object's 23 other due timers, and it was the wait for that effect which made them all ring.

My first two stories passed without the fix. One ring's effects end together, so with 30 ms between rings their twenty results let the timer ring only once.

## An order takes no place

Seed 23874111819391 at `e66c9609` refused a write through an almost idle gateway. Its window had opened with one place, an order to move took that, and a window grows only by a verdict.
An order waits for a move and not for its shard's thread, so it now takes no place. The first guess was the owner's input gate, which also gives up after exactly 1 s.

That was too narrow. Within the hour another seed refused a write that had waited 570 ms in a window with no verdict, on links that lost 15%. A slow handler does the same.
So a window that has held at most 32 calls since its shard last spoke is now lifted after 400 ms of silence, before any is refused. A story shows that, and the seed itself could not be run again.

## Whole shards go to idle neighbours (`fba8bc66`)

Objects moved at 0 to 9 a second while half of their writes were refused. A follower has a shard's rows already, so handing it the lead moves any number of objects and copies nothing.
A shard goes only if its new leader will then have clearly less work than the old one has now, so the shard that fills a node by itself stays.
At first any neighbour with less work was a taker, and one that was busy as a gateway then made its own objects late. Now only calm ones are (`3a5c1a51`).

## Messages and effects slow their senders (`14107747`)

An accepted message cannot be refused, so its receiver tells the sender's shard to refuse the requests that would send more. The sign is the wait that the queue's length and pace foretell.
The wait of the message at the front tells of the queue as it was seconds ago.

One effect whose server hung took all 1,024 places. An eighth as many are now spare, for effects of which few run.

## A handler is judged by its own time (`24ccf63e`)

One pause of 45 ms inside a handler sent its method to side threads for a second, where 81 to 83% of 10,000 joins a second were refused.
Processor time alone would miss a handler that sleeps or waits for the disk. So a turn's time is its wall time less its wait for a core, from the kernel's `schedstat`.
A pause of the whole machine still looks like a slow turn, so it takes two within 5,000 turns.

## A burst of answers cost their square (`e50445bf`)

A busy gateway spent 57% of its time polling one socket's calls. Once tokio's budget of 128 is spent, each ready future of a `FuturesUnordered` is polled in vain and woken again. They are now polled outside the budget.

## Messages that are passed on

An object whose message made it send to a swamped one was made to call itself swamped, for half of the pause that was left, so that a ring could not keep one going. In the simulator, twice as many messages as a hall
could handle came to it through twenty pairs of objects. Of 100 requests a second, 55 to 70 were accepted where the hall took 50, so the backlog still grew. It was taken out.

A pause is for one receiver at one shard, and a relay that is used once a second outlasts any short one. A fresh relay for each order would never be known at all. The signal would have to name a method, and not an object.

The same trial showed that **a lone sender is not slowed even with no relay.** Its messages wait in its own rows, and its next batch arrives when the receiver's queue is empty and no wait can be foreseen.
A check in the middle of a batch cut the accepted requests to 63 a second, since the receiver never sees more than one batch. Only the limit of 100,000 unsent messages holds such a sender. The sender would have to judge by the age of its oldest.
