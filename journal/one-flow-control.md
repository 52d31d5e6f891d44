# One flow control for calls

## The problem

A design review counted 14 places where a write could be held or refused. Four of them overlapped with the [window](windows.md), and none knew of [priorities](priorities.md):

| Was | Its job | Now |
|---|---|---|
| `route/backlog.rs` | Paced the calls that a failure had held up, in a queue of its own | They wait in their shard's window, ahead of held calls. It starts at the old pace |
| `route/throttle.rs` | An adaptive limit in the core, for each object and flow that an owner had refused | Gone from the core. The door has the same rule, where a refusal costs the driver nothing |
| `route/arrivals.rs`, `gates/lag.rs` | Each noticed a full thread and told gateways, with the same three constants | One `Overrun`, which both threads use |
| A second home for held calls | They were out of the table of requests, with a special case for their deadline | The table has every call, and the window only ids |

So a call can now wait or be refused for load at the door, in its shard's window, and at its object. The bounds on memory, rates and quotas stay, and so does the tray between a client thread and the driver.

**The core did not shrink much:** the four files and the old window were 591 lines with their tests, and their successors are 534. The door grew from 215 to 796.

## Why the shard sends no number

The brief was that a shard grants each gateway a window. What it sends is still only "I am behind", and each gateway works its window out by Little's law.

| Option | |
|---|---|
| Credits at all times | A gateway's first call to a shard, or a burst, would wait a round trip for them. With 240 gateways and 960 shards nearly every credit would be idle |
| A number, only while behind | The shard would need each gateway's round trip and demand, which the gateway has already. It needs wire 8, and so today's rule too until an upgrade is finished |
| **The signal alone** | Kept. A calm shard costs a call two additions in an array. Nothing on the wire changed, so it works beside 0.4.0 |

The first two were not built. A unit test has 240 senders on one queue, and stories have 60 gateways all over the world.

## Ranks in a window

Held calls go by rank, then by object and then by caller. One place in eight goes to the ranks in turn, so none starves. A standing queue is cut at its rank's wait, 20 ms for new arrivals, where it was 100.
An owner knows a method's priority from its own code, so a call's rank is not sent. It sheds a high call only after 1 s, but does not serve it out of turn.

## What was weighed

- **A resumed window that grows as TCP's does** would double in each round trip. The story of a failover's pace forbids that, and the pace was worth much [on real processes](finding-leaders.md). It stays fixed until the shard says that it is behind, or for 400 ms.
- **New calls pass resumed ones** until the shard says that it is behind. Otherwise every handover would hold a busy gateway to the starting size.
- **A limit for each object in the window** would have been the throttle again. An owner with a slow handler has time to refuse, and one that has none is behind.

## The driver's cost

We had expected a fifth of a hot driver to be at stake. In a dilated profile at full size, of the two busiest owners, the gateway was about 3% and the dispatcher 6%, much of that in moving messages by value.
A calm call no longer inserts into and removes from a hash table of places, looks for a throttle, looks for itself in the backlog, or allocates a list of guesses at its leader. That is about 1% of such a driver, and **was not timed by itself.**

## What stands in the way

- A window aims at a queue of 50 ms in the shard, so an admitted call is slow while others are refused. A shorter one was not tried.
- A gateway copies each request for its try, in up to four allocations, since it must keep one to retry.
