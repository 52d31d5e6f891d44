# One time for all members

[Keeping the time](kept-time.md) trusted the monotonic clock and a hurried start too far. A model tester showed that members could then keep
different times for good, and a hold lost the difference when its hall changed owner:
[after a pause](bugs/pause-splits-time.md), [a slow clock at boot](bugs/late-metro-frees-holds.md), [a time alone](bugs/lone-survivor-sets-time.md),
[a start beside a paused peer](bugs/paused-peer-sets-time.md) and [a jump that missed a metro](bugs/accept-time-misses-a-metro.md). Two rules were added, and the first was later [replaced](latest-time.md):

> Within a shard, a time that is behind catches up as far as three wall clocks and one peer's time have both come.
> Between shards, no object leaves a node whose time is behind the wall clocks.

With at most two wrong clocks, three have never passed the true time, so the first cannot make anything early. With more, it takes a peer that
was already misled. The second needs nothing of the other shard: a time that is not late loses nothing to one that is not early.

## Options

Those that were not built were weighed on paper.

| Option | Why not |
|---|---|
| Shift an object's timers as it arrives | Apps store times of their own, and the target cannot tell a late source from a slow journey. |
| Compare the two shards' times in a move | It changes the wire. It would let objects move while all metros dispute alike, which they now do not. |
| At a start, go by two clocks against one, as the last release did | It is right for one slow clock, but deletes data for two fast ones, and no node can tell which. |
| At a start, wait until three clocks agree | One wrong clock would stop a shard that has lost two members. We wait 30 s. |
| After a late start, catch up once three clocks agree | It cuts short the holds taken in between, at a moment that nobody chose. |
| Believe three wall clocks over any peer at a start | One restart in a dispute would carry the cluster. |
| Believe them over a lone peer at any distance | Four restarts with clocks a month fast would delete carts. A pause of over a day only leaves the time late. |

## Where the last release still does better

Each is two runs that no node can tell apart. The last release was right in the first, and freed seats or deleted data in the second. This one is late in the first.

| The first | The second |
|---|---|
| Only three members return, and one clock is slow by less than the outage | A shorter outage, and two fast clocks |
| Every member that kept the time was paused (a lone one: for over a day) | They ran on, and every wall clock jumped |

[Three fast clocks at a restart](bugs/three-restart-beside-keepers.md) still set the time, until that replacement, if two members that kept it were not in reach.

## What it cost

- While most clocks are ahead of the time, objects stay where they are, and a new one stays at its registrar.
- Members whose clocks disagree after a power cut serve up to 30 s later, not 2 s.
- A node that hears an odd clock pings its fellow members five times a second. That was not timed.
