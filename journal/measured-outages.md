# Only a clock that ran measures an outage

[The latest time wins](latest-time.md) made one exception: if fewer than two members stayed up, wall clocks said how long the rest had been down. Four known losses passed through it, and two cases of lateness.
A model that studied the known issues saw that, and that most outages need no guess. After a deploy or a crash the machine's own clock has run on, and after one metro's power cut another's has.

> A node takes the time from a clock that kept running: its machine's, a fellow member's, or another region's. Wall clocks count an outage only if there is none in reach, and only up to a day.
> A node that has the time never looks for it again.

## If no clock ran

An hour's outage with right clocks leaves the same logs and readings as a second's outage with clocks an hour fast. So every rule is early in one run or late in the other.

| Option | Why not |
|---|---|
| Believe the clocks, as before | Clocks that are a month fast delete every cart. |
| Never believe them beyond 10 s | The study tried it. No leader was ahead in 300 storms, against 18 before. But right clocks came back 120 s late from a power cut of 120 s, and every such cut would need an operator. |
| **Believe them for a day** (built) | Clocks that jump by hours during a power cut still free holds. A longer outage needs an operator. |

## The machine's own clock

The study's trial put the monotonic clock in the log's note, and treated the result as one more log. Peers could then not tell a measured outage from a stale log without a new message, and our day of trust would have come on top of it.
So instead the process simply *keeps* the time, like one that was frozen. Every rule for frozen and paused nodes then covers it, and 0.2.0 understands its reports.

- The file holds an offset, not a time. It changes only as the time is steered, by 5 ms or more, so it is seldom written and never synced.
- Its checksum covers the cluster, the boot id and the time namespace's offsets. We compare offsets since a namespace's number is reused, and a container may get a new one with the same clocks.
- An old copy under the same boot is a node that was frozen for longer. If the log knows of a later jump, the file is ignored.
- The core's clock is not slewed, and a crystal that is 20 ppm out loses 10 s in six days. `CLOCK_BOOTTIME` is slewed, by up to a twelfth under a bad time server. An outage counts by the second, within 500 ppm of the first.

## Another region's clock

A stranger's time may be wrong, since its metro may have had a power cut of its own. These were weighed on paper:

| Which answer counts | Why not |
|---|---|
| The latest, as among members | A metro with right clocks would take the time of one that is ahead, at any reboot. |
| The one nearest to the wall clocks | A bad time server would pick the metro that it had misled before. |
| **The earliest, capped by the wall clocks** (built) | Three clocks that are slow by less than the outage make the time late, and so does a region that is late. Neither deletes anything. |

## What it gave up

One member that stayed up used to be overruled by wall clocks up to a day ahead, in case it had been paused. Now it is believed. So one paused machine beside four that reboot leaves the time late and disputed, where it was right.
The same readings come from three fast clocks, which freed seats. Likewise, paused members that learn of it from a log no longer add the outage by the wall clocks: that step [failed seed 5000582](bugs/two-seeds-after-clock-storms.md).

## Foreign times

Since a metro can still end up ahead, its time must stay there. The rule for spares now covers all three ways: nothing that carries a time passes between nodes that are over 10 s apart.

**New nodes.** The map names a new node's fellow founders, and no leader can refuse them. But its shards are empty until it is enlisted. So until then they count for no other node's time, and it is not enlisted while its founders disagree.
Founding anew without the foreign ones would need to know which side is right. The new node goes by the later time, so it would have picked the wrong one.
One seed of the first 4,000, 4100002985, then had the new node alone count a setback. Its founders no longer heard of that, so nothing confirmed its time and its shards never served. A joining node that agrees with none of its founders now takes their time again.
A founder that was silent did not count as disagreeing. A story showed the loss: the new node forgot that founder's time with its disk, was enlisted, and a member that then restarted took the time of the founder that had returned.
So the node must now have *heard* every founder's time. One that dies in that moment holds up the join until a repair replaces it.

**Moves.** A small object leaves in one record that the target cannot refuse, so the sender must know beforehand.

| Option | Result |
|---|---|
| The target refuses while its time is disputed | On paper: it is not disputed while its clocks are still fast. |
| Put the time in every delivery and acknowledgement | On paper: bytes on every request, and no help before `finish-upgrade`. |
| Ping the target before each move | Built first. A rush from overseas was followed after 235 ms, which broke the story's limit of two round trips. |
| Trust a site unless one of its gateways' stamps was refused | Built next. But a client that has just changed gateways brings the old one's time, which the new one lets pass for 45 s. |
| **Ping, unless a write's stamp has shown the time** (built) | A member of the target already vouches, in a passing request, that its shard commits. Now it does not if the stamp is over 5 s from its time, and the sender compares the same stamp with its own. Births and rushes of writes are as quick as before. |

Reads have no stamp, so they wait for the ping. By mistake so did every keyed write, [until it carried its gateway's time](rough-misses.md).

A shard that spanned both metros all along still passes the later time on. Its members could ignore a peer that has rebooted, but then one shard would have two times, and a failover would cut its holds.

## The simulator

It made every restart a reboot, and after a start with fewer than two keepers it excused any wrong clock's time. Now each seed draws how often a stop reboots: never, half of the time, nine times in ten or always.
An early time is excused only with no keeper in reach, and by a day at most. A late one is excused by no more than the outage.

## What it cost

- After a power cut a metro waits for its contacts, for up to 2 s, beside the wait for elections. In a cluster with over 16 nodes outside a node's shards, the first metro to return always waits that long.
- One idle thread, and one file of 512 bytes.
- A move that follows reads can take a round trip longer. The object is served meanwhile.
