# A leader that is only busy is judged to limp

**Open.** Covers `stress/busy-leader-limps`, found by the model tester of stress, and perhaps K21.

**How it showed.** One client held and released 35,000 seats, a call at a time, and caused 38 to 40 elections in 20 s. 059df00 had none. In K21, [the rough
on-sale at peak](../separate-machines.md) had 180 elections and 38 s of unanswered writes. That this is its cause is likely, and not proved.

**Cause.** A turn's changes are staged and applied on the driver. The leader's answers as a follower of other shards then come late, and `Lapses` counts every
delay, whatever its cause. It hands over all its shards, the load follows, and its successor limps next.

**A fix.** Discount the delay that a peer reports as its own work. A higher threshold would keep nodes that do limp. Under overload there were also 26 handovers
with no limp, which points at `leader/siting.rs` taking load for slow links.

**Test.** `known_bug_a_leader_that_is_only_busy_keeps_its_shards` charges the owner 60 ms for each write, and gets 26 to 44 elections on five seeds. It holds at
1 ms. At 100 ms a lease was lost too. K21's own collapse, and the handovers with no limp, have no test.
