# Time that no clock measured needs an operator's word

## The problem

After every machine had rebooted, a node went by wall clocks for up to a day, and [waited only if they disagreed](waiting-for-the-time.md).
Five known bugs were left. Clocks that jumped alike expired objects, that time spread to other metros in two ways, slow clocks lost part of an outage, and a start could be 10 s late.
Each is a run that looks just like an ordinary power cut of another length, so no rule over the nodes' own clocks can tell them apart.

The simulator had grown over 200 lines of excuses for such starts, and [three checks had been loosened](loosened-checks.md#checks-of-the-time) to pass.

## Options

| Option | Verdict |
|---|---|
| Believe wall clocks for less than a day | [Tried](bugs/k5-three-clocks-forward.md#believing-wall-clocks-for-less). Every real power cut then left the time late. |
| Put expiry off after an unmeasured outage | [Refuted](expiry-in-unmeasured-time.md). One-time codes stay good after real outages. |
| Wait, and let a bare order side with most wall clocks | That was the old order. An operator who runs it without looking repeats the old guess. |
| Take the operator's clock alone | One wrong laptop then expires objects. It is the planted bug `UncheckedTimeOrder`. |
| **Wait for an order that bears the operator's clock, and that three wall clocks agree with** | Built. Two sources must be wrong alike. |
| A setting that gives the word in advance | Not built, since it brings all five bugs back. Only `roost dev` does so, where the nodes' clock is the operator's. |

An order could have held just the time at which it was sent. One that a frozen process took 5 s later would then agree with clocks that are 5 s slow.
So the command first reads the node's monotonic clock, and the order says what the operator's clock showed at that moment. A late or repeated order is then as good as a prompt one.

An import takes its floor of versions from the cluster's time, so it holds that to the operator's clock too.

## What we tried to refute, and what fell

**"Any clock that kept running gives the time."** It fell for one machine beside four that reboot, if three wall clocks are over 10 s ahead of it. That is either a pause or a jump.
Following it would need no operator, but would bring back a late time that the nodes avoid today, and that the model's test of one paused machine forbids. So they still wait there. Mending the clocks ends that wait, and so does an order.

**"Wall clocks cap another metro's time."** That was how clocks that are slow by less than an outage made the time late, or made the nodes wait. A metro that reboots now takes the earliest time that it hears of.
The price was that a false word in one metro reached another that rebooted, even if that one's clocks were right. A story that forbade this was turned round to expect it.
A model tester showed the loss on real processes: with London an hour ahead, New York rebooted and freed its holds. So the cap is back as a wait, and never as a time. Its price is that three clocks that lose over 10 s of an outage keep their metro waiting until they are set.

**A keeper that has missed a jump back** was capped by wall clocks. Ignoring all such keepers would strand a metro beside one that never needed the jump. An order reaches all nodes but two, so three such keepers count, and fewer do not.

## What it costs

- One command after a power cut of every machine in reach.
- Three right wall clocks in a shard. With a lost member, two wrong ones must first be mended. They used to be outvoted if the logs showed them to be slow.
- Beside release 0.4.0, an old node still guesses, and new ones cannot tell its time from one that was kept. So logs go on noting a fast clock, which only that release reads.

One case got better. An order needs three members and not five, so a metro that lacks a member can judge stamps again.

## Storing the time that a call has read

A call that stored nothing kept its time in memory: in the object's instance, in a floor for each leader, and in the header if that was 250 ms stale. Idle objects and ids with no data [still slipped through](bugs/time-goes-back-after-refusal.md#what-is-left).
Now a call that reads the time stores it, and all three are gone. That includes transient methods, which would otherwise have lost the floor and gained nothing.

A refusal returns no changes, so it did not say whether it had read the time. We first stored the time for every refusal. Two stories failed: a refused compare-and-set took 3.7 ms where a read takes 2.2, and a refused first call left rows.
A turn now says so through its rows, at the cost of one small allocation for each write.

In the simulator, for 200 refusals with no key, one after another, in a metro:

| Gateway | Refusal | Time | Syncs for each, of all five members | Bytes sent |
|---|---|---|---|---|
| The owner | Reads no time | 2.00 ms | 0 | 557 |
| The owner | Of a hold, which reads it | 2.36 ms | 3.2 | 955 |
| A neighbour | Reads no time | 2.56 ms | 0 | 1,496 |
| A neighbour | Of a hold | 2.93 ms | 3.4 | 1,333 |

The rows that read no time are what a refused hold used to cost, but for four syncs a second. A refusal already waited for a round trip, so the sync adds 0.37 ms, and under load calls share one.
Keyed calls always paid it, and both clients send keys. We did not measure real processes, since the machine was far too busy.
Such a call on an id with no data leaves a header until the id is forgotten, and on a full disk it is refused, as a keyed one is.

## A write beside a timer

A leader that resumed from a hidden pause checked its time only for writes that read it. One that did not could pass a timer that was due. The check now covers any object with a task.
It costs a round trip only for a write with no stamp that enters at the owner's own node.

## Tests

`unmeasured_time.rs` draws reboots, cuts, wall clocks and honest or mistaken orders in four worlds, and the simulator holds every leader's time to the truth with no excuse. It catches both planted bugs.
The clock's model does the same for one shard. `power_cuts.rs` takes real processes through a reboot, the wait, a refused order and an accepted one.

Twenty-eight stories failed when the rule came in, nearly all since they restart every machine and had no operator. Five more passed for the wrong reason: they expect a refusal or little service, and got that from the wait.
We found those by listing every story in which a node waited.
