# No one clock decides the time

## The problem

An object's time was the later of its last write and its owner's wall clock. A node that was an hour fast for one write
left the object an hour ahead, where its time stood still: holds did not lapse, a paced queue admitted nobody, and a
payment's retry never ran. A month fast, it deleted carts. The attempt horizon went ahead too, and moves carried it to
healthy shards. The simulator had missed all this: its steps were two minutes, it excused an early hold by the whole
difference between the clocks, and it did not look for late ones.

## The cluster's time

Weighed on paper:

1. **The median of the members' clocks.** Right with five, but two wrong clocks decide it when only three members are up.
2. **A time in each log entry, advanced by the leader's monotonic clock.** It needs no peers, but a power cut loses the
   outage's length, and gateways and tokens get nothing from it.
3. **Advance by the monotonic clock, and let only a quorum set it** (built). Three clocks that are all ahead include a
   right one. While a quorum vouches for a node's wall clock the node simply uses it, so a healthy cluster is as before.

A reading is a range, as in NTP: the message echoes one of ours and says how long it was held. Without that, a process
that was frozen for 30 s would find four old readings in its sockets and go back 30 s. Nodes also report the time that
they go by, so that one which restarts beside a second wrong clock has something better than a vote of two to one.

At first a time that was set back went to the earliest end of a range, as the better guess. A seed found a slow reading that
took a node 1.1 s back when 1 ms was proved. It now goes only as far as the quorum is sure of.

Seed 3396 lost a member for good and then cut the power, with two of the other four clocks wrong and in agreement. Each pair kept its
own time. Nothing can say which is right, and refusing to serve would let two clocks stop a shard. So all four take the earlier time: timers
that are late still ring, but what expired early is gone. The simulator excuses such a leader for being behind, and not for being ahead.

## Objects that are already ahead

Time may not go back, so it must run slow. At half speed a hold would last twice as long. At a tenth slow it is 11% late,
and an hour takes ten to lose. One number describes this, the moment at which the two times meet. It is stored as a new
variant of the header's row, since a row of its own would cost every object a second read when it wakes.

A sleeping object's alarm is as far ahead as its time, so nothing would wake it. Walking the alarms at every election
would make a failover cost something for each object. So a shard notes when it last set an alarm, and walks them only if
that is in the future or missing. On a data folder of 0.1.0 with a hall an hour ahead, whose 2 s hold was still there
after 5 s, this build found the hall and ended the hold with no call to it.

## The horizon

Lowering it is not safe: a copy of a forgotten write could arrive when its stamp has come true. Remembering the forgotten
range only puts the trouble off until then. So the stamp's top 20 bits are an era, and a horizon in the future is *raised*
to the next one. Stored stamps keep their encoding, and heartbeats tell gateways the era before a shard has to.

## Leases

chrony may slew by a twelfth. With the leader slow and its followers fast, a lease of 800 ms lasts 873 and a promise of
900 lasts 831. The raw clock is not slewed but stops in a suspend. Best of nine runs of two million readings, on a shared machine:

| Clock | ns a reading |
|---|---|
| `CLOCK_BOOTTIME` alone, as before | 28 |
| Boot time, raw and monotonic on every reading | 103 |
| Boot time, less a slew that is measured once a millisecond (built) | 39 |

A hypervisor's pause stops all three. Adding the lost time to the monotonic clock would end leases, but after a false
alarm it would also cut promises short. So a sign of a pause only forfeits leases and proofs, which costs a round trip.
The first version forgot that a relay passes its proof on: it refused reads itself, and its subscribers served stale ones.

## What was checked

Thirteen of the fourteen stories in `wrong_clocks.rs` and `stopped_clocks.rs` fail without these changes. The other guards
the horizon against being lowered. 2,000 seeds passed, with 16,537 jumps of hours or days.

Three wrong clocks that agree still ring timers and expire objects early. Nothing inside the cluster can tell them from the truth.

That last claim was too strong, and the rule for an even split has changed too: see [kept-time.md](kept-time.md).
