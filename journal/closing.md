# A deadline waits for unfinished work

## The problem

An order charges a card, and a timer deletes it if it is not booked in time. A model's scripts, on five real nodes, erased paid orders in five ways. Nothing was listed as failed work.

| Cause | Erased |
|---|---|
| No fault: the order rested, since one of its notices had no room | 15 of 15 |
| No fault: a burst, whose charges waited for places | 3,373 to 3,983 of 4,000 |
| One crash, after which the effect was repeated only at its timeout | 15 of 15 |
| A power cut, after which a late step set the next one past the deadline | 15 of 15 |
| A bad deploy, whose callback threw and was kept | 15 of 15 |

A sixth script sent 150 tickets to an object that refused them, and 50 left no trace.

## The rule

| Option | Against it |
|---|---|
| Let no back-pressure hold an object's own work | It mends one case of five |
| Keep the order that work would have had with no delay | It cannot order a callback that has not come |
| Replay late timers at their due times | A day's outage rings a day's ticks, and shortens the deadlines that they set |
| Put the deadline off and go on serving, as expiry did for failed work | A one-time code outlives its expiry |
| **The deadline waits, and the object answers no call** | Built. An object can stay closing, so it is listed and raises an alert |

## The mark

A prototype moved the timer on by 250 ms at a time, with a mark in memory. The plan was to store that mark. But 0.4.0 would ignore it and serve calls, snapshots and exports would each need to know it, and 4,000 closing orders would write 16,000 times a second.

So the deadline is not moved. It stays due, and its owner passes over it in memory. Every owner of any release runs a due timer before a call, and no snapshot is served behind an overdue one. The turn is dropped, and runs again whenever the object is saved. That also reopens an object whose deadline would no longer delete it.

The cost is that a closing object stays in its owner's memory.

**A livelock that the simulator missed.** At first each wake-up also ran the deadline again. On a busy node the next wake-up came before the object's turn, so the deadline passed its due work for ever. In the burst on real nodes, 1,146 of 4,000 orders stayed closing, at 6,000 dropped turns a second. A task that is due now goes first.

## What is owed

The plan was a count of owed callbacks. A count goes wrong for good if 0.4.0 takes an answer, or an older export is imported. Effects, callbacks and failed work are all in the task queue already, so a paged search reads them there, whoever wrote them.

Only an ask leaves no trace at its sender. The wait for its acknowledgement is not enough: a receiver acknowledges before a callback of its own answers, or while the reply waits behind another. So each ask has a row.

- **Before `finish-upgrade`** 0.4.0 may take the answer and leave the row, so such a row counts for an hour. Any unacknowledged mail counts too, since 0.4.0 writes no row.
- **Exports have no such rows.** The import finds each open ask in the file. Files of every release are then alike, and nothing waits for an answer that a lost metro had.
- An ask that 0.4.0 sent, and that is acknowledged but not answered, is known only to its receiver. [The last four losses](the-last-four-losses.md#asks-that-040-sent) closes that.

## Steps

The prototype waited for late timers for a minute from the deadline. That fails if the bank is down for five minutes: the callback comes, sets a timer, and the order is erased. So the minute runs only while nothing else is awaited.

| Which timers are steps | Against it |
|---|---|
| Any that is due within the minute | With no fault, a game's ticks would go on for a minute past its end |
| Those set after the deadline | A callback 0.1 s before the deadline loses the order, and one 0.1 s after it does not |
| Those that a measured delay pushed past it | Each effect and ask would have to store when it began |
| **Those set since a callback or a late turn set one** | Built. A poller of effects outlasts its deadline by up to a minute, though it answers no call |

## Messages

One that came before the deadline is unfinished work, or a deadline would pass those behind a message that crashed. A later one is held as failed work is, which lets replies pass it. Two objects that had asked each other and both closed in an outage would then wait for good, so a message from an object that owes an answer runs. A longer ring is listed.

## Refusals

Every refused `send` or callback is now kept, through a delete too. That removed the limits of 100 and a week, and the mark of a deleted object. At 50,000 in one object the next refusal holds its sender up. Telling the sender's shard to pause was the other way, but it refuses good senders too, and slows no timer.

## Rests

An object used to rest once its timers had sent eight items of any kind beside a full backlog. So an order could miss its deadline for a neighbour's flood.

| An object rests | Result |
|---|---|
| Only for 4,096 unfinished outputs of its own | Built first. Many objects that each stay under that queue without a bound, and four stories failed: twenty tickers, or a thousand objects with 24 timers each, passed twice a node's limit on effects, and twenty outran one receiver |
| **Also if it adds to a full backlog in which it already has an output** | Built. Those stories pass with their limits. A first notice costs no rest, and a rest ends once the object's own outputs have left that backlog |

A rest can no longer erase anything. It can still let a timer that deletes nothing pass a step, if its object writes to a swamped receiver twice.

Only outputs that end without a step of the object are counted. Counting its effects' rows would leave it resting for good after a failover, since each then needs a step to run again.

## The generated test

`run_deadlines` starts errands with random plans of effects, asks and timers, most with a deadline of a millisecond, under every fault and through restores. Each must finish and then go, and no call may see one past its deadline. It catches four planted bugs.

Its first failures were all its own. It never had the nodes agree on the class's span, so imported errands did not expire. It asked a lost node for each errand in turn. And it did not know that an expiry counts anew when the time is put back, so it checks only timers once clocks have jumped.
