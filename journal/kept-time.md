# The time is kept, not read

Four bugs had one root: three wall clocks could *set* the cluster's time, at any moment and by any amount
([back](bugs/jump-back-expires-objects.md), [forward](bugs/k5-three-clocks-forward.md), [after a power cut](bugs/k10-two-slow-clocks.md)).
But a node that stays up knows that no month has passed. The rule is now:

> Wall clocks steer the time, slowly and by 10 s at most. They set it only when nobody has kept it, and then never below the logs.
> Only an operator makes it jump.

A model tester then found that this rule split the time, and [it was amended](one-time.md), and then [replaced](latest-time.md).

## Options

All but the last were weighed on paper.

| Option | Why not |
|---|---|
| Mend only the formula for objects that are ahead | Leaves the jump forward, and lets expired tokens pass while the time is back. |
| Follow jumps back, but not forward | "Put right" is then a jump forward, and the time falls below its logs. |
| Never step, and steer towards any distance | A month's false jump makes every hold an eighth short for as long as it lasts, and a true one takes eight months. |
| Let the allowed step grow with time, as drift does | Clocks that are an hour fast for eight hours would free every seat. |
| Send every difference to the operator | NTP corrects a second or two after most boots, and raw monotonic clocks drift by seconds a day. |
| One node that accepts a jump carries the rest | Five machines that reboot with a bad time server would carry the whole cluster, and so would one node of the last release. |
| Put the acceptance in the ledger | It needs a shard that serves and a new wire version, and nodes would still learn of it at different moments. |
| **Steer up to 10 s at an eighth, dispute the rest** (built) | An eighth outruns the 10% by which monotonic clocks may differ. A step is 250 ms at most, half of what leaves an object ahead. |

An acceptance is one order to each node, and names the size of the jump, so repeating it does nothing. A node whose time agrees with the clocks
is never pulled back by peers that have yet to hear the order. One that missed it follows most of its peers.

Tokens go by the later side of a dispute. A refused token loses nothing, and an expired one that passes is a hole. The cost is that
three clocks far ahead still lock users out until they are mended, as before.

## What the logs prove

Each node notes the time in its write-ahead log once a second, and in each checkpoint. The shard's row of when it last set an alarm would
have needed no new format, but it is as old as the last alarm, and a node cannot read it before it knows what is committed.

The logs do more than give a floor. A clock behind them is *known* to be wrong, so two clocks that are an hour slow after a minute's outage no
longer tie with two right ones. A clock must be over 10 s behind to lose its say: with less, a time that had been steered a second ahead would
rule out the right clocks, and leave a fast one to decide.

A log can be wrong too, if its node was down when an operator accepted a jump back. As a plain maximum, it would throw the cluster forward at the
next power cut. So starting nodes tell each other their logs' times, and three clocks are outvoted only by three logs.

## The promise about two wrong clocks

b96c1d1 had narrowed it to two among all the nodes that share a shard with any one node, and 6f7b53e excused that in the simulator. It is two
of each shard's five again: a quorum is now three voters of one shard, and not most of whoever is heard. Two more holes showed on reading:

- Two clocks that *crept* together beside one other live member were followed without end, since it took two to contradict them. One now does.
- A process that had been frozen took any jump of up to an eighth of that time for drift.

The simulator's check allowed 1 to 2 s, and ended once three clocks had ever been wrong. It now allows 125 ms either way, or the longest round trip
that the seed has had (1.5 s once a process was paused), plus drift only in seeds whose monotonic clocks drift, and it never ends. Three wrong
clocks of one shard at once excuse only offsets within 10 s. The excuse for `unknown` writes is gone. What then failed:

| Seed | What | Fix |
|---|---|---|
| 316, 357 | In a dispute the time lost 1 to 2 ms a second. Readings are in whole milliseconds, so each node saw its peers a little behind, and went back to them. Our first guess was that the check had resumed too early. | Differences of 3 ms are ignored. |
| 616 | A drained node hears only its sibling, so it had no quorum to dispute by, and missed an accepted jump. | One peer is enough if the node's own wall clock agrees with it. |
| 1828 | The `unknown` write that had been excused. A gateway remembered for good that a shard's time had differed from its own, and stamped with that once it no longer did. | It forgets after 2 s. |

## What cannot be fixed

Each argument is two runs that no node can tell apart. After a restart a node has only its log, and the wall clocks that it hears.

1. **Three fast clocks after every running member has restarted.** Run A: an outage of a minute, and three clocks a month fast. Run B: an outage of a month,
   and two clocks a month slow. Logs and clocks are the same. B is within the promise and must expire its carts, so A does. A member that
   stayed up tells them apart, which is why starting nodes wait 2 s for one. If it is cut off for longer, they cannot tell it from a dead one.
2. **Fewer than three right clocks return, and one is slow by less than the outage.** Run A: the outage was an hour, and of three clocks one is 5 minutes slow. Run B: it
   was 55 minutes, and two are 5 minutes fast. Both are within the promise, and no time is right in both. Refusing to serve would let one clock stop a
   shard. We take the earlier time, since late timers still ring. The error is below the outage, plus up to a minute on an idle cluster.

The second has a price. The last release went by two clocks against one, which was right in A and deleted data in B. Now A is late, and if by
over 10 s it stays so until an operator accepts the jump. Stepping forward unasked when a fourth clock arrives would cut short the holds taken in between.
The simulator excuses just this: lateness by a slow clock's offset, at a start with a member missing, if no log can rule it out.

Three clocks that drift together by less than an eighth are also followed. Monotonic clocks may differ by as much.

## What it cost

- A true correction of over 10 s needs an operator.
- If all running members restart and fewer than five return, a shard serves up to 2 s later.
- A record of about ten bytes a second in each log. It rides with other syncs, but an idle node now writes a checkpoint about every 30 s.
- Reviewing the clocks is done for each shard. Neither that nor the records were timed.
