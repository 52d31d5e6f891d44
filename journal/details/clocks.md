# Clocks, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## A machine's own clock

The exception is a paused machine. A node that hears too few right clocks drifts with the fastest monotonic clock that it hears.

These still use a machine's own wall clock:

| What | With a wrong clock |
|---|---|
| Checking a peer's TLS certificate | Outside the certificate's dates, which begin a day before its issue, the node makes no new links. It counts as down. |
| Checking tokens, from a machine's boot until its node hears a peer | An expired token may pass, or a good one be refused, by a node that can reach no object yet. |
| Checking tokens, at a node that hears fewer than three clocks of any of its shards | A good one may be refused, if most of the clocks that the node has heard since it started are fast, and its own is. |
| `roost token` and new certificates | Their dates are off by as much as the operator's clock. |
| A client's check that its key is still remembered | After a jump forward it stops retrying, and returns the last error. Its stamps never go by that clock. |

## If most clocks are wrong

Three wrong clocks that agree, as when a shared time server fails, cannot be told from the truth.

If they step by up to 10 s, or drift, the cluster's time follows gradually. Timers then run up to an eighth fast or slow.

If they jump further, the time runs on as before and is **disputed**, which `roost status` reports. No timer fires early and nothing expires. If the clocks are ahead, no object moves.
Tokens expire by the later of the two times, so clocks that are far ahead get tokens refused, and never keep an expired one good. The dispute outlasts restarts, and ends when the clocks come back or you accept the jump.

### Accepting a jump

If the wall clocks are right, make the cluster's time jump to them. Until then, durations are right, but a timer for a time of day is not.

```sh
roost accept-time --dir cluster                     # says how large the jump is, and changes nothing
roost accept-time --dir cluster --by-seconds 3600   # makes it, if it is still within 10 s of that
```

**A jump forward counts as time that has passed.** It fires the timers and expires the objects that fall due within it, which
cannot be undone, so choose a moment with no sale. Idempotency keys still last 15 minutes by the monotonic clock.

The order is checked against your own clock. All nodes but two must answer, not counting those declared lost. If metros are out by different amounts, the command names the largest jump, and also makes the smaller ones in that direction.
If the cluster's time is over a day ahead, pass a `--token` whose `--ttl` is longer than that.

An object's time, `turn.now()`, never goes back, since a call that reads it stores it, even if it is refused. Under an owner whose time is a little earlier, it stands still for the difference.
An id with no data is forgotten after a while, and then follows a jump back like one that was never used.
A jump back leaves objects **ahead**, as does a backup whose time is in the future. Such an object runs a tenth slow until its time is true again:
an hour's lead is gone in ten hours, and meanwhile a 9-minute timer takes 10. Its idempotency keys last longer by its lead.
A later jump forward, or an outage of its leader's machine for over 10 s, uses that lead up. Its timers are then late, by the lead at most.

## After a restart

A node serves no object until it has the time. It takes the first of these that it can:

1. Its own machine's monotonic clock, if the machine has not rebooted. A missing or foreign `data/clock`, or a container with a new boot id, counts as a reboot.
2. The time that other members of its shards have kept.
3. The time that nodes of other metros have kept.
4. An operator's order.

Unless two members give it the time at once, it waits to hear every member of one of its shards before it takes the second or third.
Wall clocks never measure an outage, since a jump of theirs would look the same. Only a new cluster takes its time from them.

### When a node waits for the time

If every machine in reach has rebooted, the nodes serve nothing, and `roost status` and their logs say why. Check the clocks, yours too, and run:

```sh
roost accept-time --dir cluster
```

The timers that fell due in the outage then ring. The command needs three members of a shard, and the other nodes take the time from those. If the clocks are over 10 s behind the nodes' logs, that is a jump back, which needs `--by-seconds`.

Nodes also wait in two cases where a clock kept running, but three wall clocks of their shard contradict it. If those three are wrong, the wait ends when you mend them. If they are right, the same command ends it.

- Just one machine in reach has not rebooted, and the three are over 10 s ahead of it. It may have been paused. If they are ahead by less, the nodes start from them, since they would be steered there anyway.
- Only other metros have kept the time, and the three are over 10 s behind it, but not behind the nodes' own logs. Those metros may be ahead.

A machine whose node missed an accepted jump counts as rebooted.

Don't run the command at every boot. On a machine that shares the cluster's time server, it would vouch for that server's mistakes.

### How an order is checked

An order bears the clock of the machine that runs the command. A node takes it only if three wall clocks of one of its shards are within 250 ms of that, plus the round trip. Otherwise the command fails, and names the clocks that differ. A clock that was just set can count with its old time for a few seconds.
`roost import` holds the cluster's time to your clock in the same way.

If your clock and those three are wrong alike, no node can tell. A time that is early then expires objects for good, and one that is late shortens the timers that are set before it is put right. So check your clock against a second source.

A `roost dev` cluster runs on your own machine, so its nodes take their own wall clocks for yours, and never wait for an order.

## Metros with different times

Metros that share no ordinary shard keep time separately, so one can go wrong alone, by a pause, a mistaken order or clocks that drift together. To fix that, put the clocks right and accept the jump. While two times are over 10 s apart:

- No object moves from one to the other, and `roost move` fails. Nor does one leave a node whose time is over 250 ms behind its wall clocks.
- No shard takes a new member with the other time, even if it stays a member short.
- A new node whose first shards span both waits to join, and its log says why.
- A wide shard is led from a time that three members share. If all are heard and no three agree, one with the earliest time leads.

If an ordinary shard already spans both metros, the later time spreads, unless three wall clocks are behind it. A metro that reboots takes the earliest time that it hears of, or waits if three of its wall clocks are far behind that.

## Leases and pauses

The age of snapshots rests on monotonic clocks that run within 10% of each other. Roost's runs through a suspend, and NTP cannot change its rate. Owner reads rest on no clock.

Some hypervisors stop every clock while they pause or migrate a machine. **Have yours keep the guest's clock running, or `roost drain` the node first.**
Otherwise the node notices the pause when its wall clock jumps forward or it hears a peer, and distrusts its leases and snapshot copies until they are renewed. Its time catches up with members that ran on.
If all were paused, it catches up with another metro once three wall clocks are right again, provided that both have run for two minutes.

A leader stores no write that reads the time, or whose object has a timer or an expiry, until another clock confirms its time. That is the clock of the node that passed the write on, or a client's stamp.
With neither, the write takes one more round trip within the shard, and its method runs twice. Only the second run counts.

Writes and owner reads stay linearizable, but three things can go wrong:

- If two or more members did not reboot, all of those were paused, and no other metro measured that, the time is late by the pause. So it is if three were paused and their wall clocks stay behind. It is then steered or disputed, or catches up later, which shortens timers that were set meanwhile.
- If a leader's wall clock hides its pause too, and no other leader was elected, its first turns can set timers that are short by the pause, or pass one that fell due in it. Those are the turns of messages, of callbacks, of clients that were paused with it, and of calls with no stamp through a node that was.
- Until the node notices, snapshot reads and watches may be stale, for up to 2.6 s after the pause.

No node can tell these from a run with no pause, so they are assumed not to happen.
