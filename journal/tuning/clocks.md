# Clocks, as tuned at `193d4183`

These details left the manual when it was [shortened](../short-manual.md). The code has the present values.

## The cluster's time

Timers, expiry, key lifetimes, tokens and placement go by the **cluster's time**, not by a machine's wall clock. Nodes keep
that time by their monotonic clocks. Wall clocks steer it, but never make it jump. Members of shards report both to each other
in every message.

| A node's wall clock | The node's time |
|---|---|
| Is within 125 ms of three clocks of one of its shards, itself included, and has not jumped | Is that wall clock |
| Has jumped, or peers contradict it | Advances by the monotonic clock. If three wall clocks of one shard are all ahead of it or all behind it, by 10 s at most, it runs an eighth fast or slow until it meets them. |

A pause can only make a time late. So a node catches up at once with the latest time that a voter of its shards has kept or logged, unless three
wall clocks of a shard are behind that. It steps back only if three wall clocks and most peers' times are all behind it, or an operator has accepted a jump back.

So a wrong clock moves a timer by 250 ms at most, or by a round trip between members if that is longer. A node that
hears too few right clocks drifts with the fastest monotonic clock among those that it hears.

A node that is in no shard, such as one that is being removed, borrows the time of the four nearest nodes. It judges clients' stamps only while two of them bear that time out.
So does a node that still waits for the time, while two nodes that keep one agree with its guess.

## Objects that are ahead

- An object that is ahead runs on from its last write, a tenth slow, until its time is true again. An hour's lead
  is gone in ten hours, and meanwhile a hold of 9 minutes lasts 10.
- A jump forward that is accepted uses that lead up, and the object runs on from its last write again. So it does when its leader's machine has
  been off for over 10 s, since clocks that were put right look like an outage. Its timers are then late, by its lead at most.
- Sleeping objects are found by their shard's leader, which scans their timers in the background. It does so only
  after the time went back, and once after an upgrade from 0.1.0.
- `roost_objects_ahead_total` counts the objects that were found ahead, again after each move.
- Their idempotency keys are kept for longer, by as much as they were ahead.

## After a restart

A node serves no object until it has the time. It takes the first of these that it can:

| | Source | When |
|---|---|---|
| 1 | Its own machine's monotonic clock | The machine has not rebooted. The node has then kept the time, as if it had only been frozen. |
| 2 | Members of its shards that have kept the time | At once from two, or from one if three wall clocks are no later. Otherwise from one, after 2 s. |
| 3 | Nodes of other metros that have kept the time | It asks 16, spread over all regions, and takes the earliest answer that the logs do not refute. Three of its shard's wall clocks can lower that, unless they are over 10 s behind the logs. |
| 4 | The wall clocks, for a gap of **up to a day** since the logs ended | No node that has kept the time answers within 2 s. |
| 5 | The end of the logs | The gap is longer, or three clocks are behind the logs. The outage counts as nothing, and the time is disputed until an operator accepts the jump. `roost dev` does that as it starts. |

Unless it has the time at once, a node first waits until it hears every member of one of its shards that is not declared lost. Such a shard
needs them all anyway. A node that is being added never goes by wall clocks. Members with no time in any log, such as a new cluster's, go by them with no limit.

**The machine's clock.** The file `clock` in the data folder says how the time follows from `CLOCK_BOOTTIME`. It counts only for the same cluster, boot id and time namespace, and only if the log knows of no later jump.
So a data folder may be copied to another machine, or replaced by an older copy. A node without the file starts as after a reboot. So does one in a container that gets a new boot id at each start.

**The logs.** Each node's log has the time at which it stopped: to the second under load, and to the minute when idle. The time never
falls below the latest of those, unless three wall clocks and most other logs are behind it.

**The wall clocks** give the latest time that three of them have reached, or all of them if they are fewer. One that is over 10 s behind the logs has no say. One that was over 10 s fast when its node stopped is
taken to be so still, unless the logs show that it was put back.

## Metros with different times

Nodes that share no ordinary shard keep the time apart, so one metro's can go wrong alone. A time that is over 10 s from a node's own is **foreign** to it, and
nothing that carries a time passes between two such nodes. To end that, put the clocks right and accept the jump. Until then:

| | |
|---|---|
| Spares | No shard takes one whose time is foreign. With no other spare, it stays a member short. |
| New nodes | One whose first shards span both times waits to join, and its log says why. Those shards move no other node's time meanwhile. So a new node also waits to hear each of their members, until that is replaced or declared lost. |
| Wide shards | Their members never go by each other's time, and one serves only if three of them share its time. So a metro whose time is wrong holds copies, but hands over the lead. If all are heard and no three agree, one with the earliest time leads. |
| Objects | None moves to a shard whose time is foreign. It is served where it is, and `roost move` fails. Nor does one leave a node whose time is over 250 ms behind its wall clocks. |

Before a move, the owner asks a member of the other shard for its time, unless a write from there has just shown it. So a move that follows reads can take one round trip longer.

An ordinary shard that spanned two metros all along still links them. The later time then spreads, unless three wall clocks are behind it.
