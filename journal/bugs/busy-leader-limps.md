# A leader that was only busy was judged to limp

Covers `stress/busy-leader-limps`, found by the model tester of stress, and perhaps K21.

**How it showed.** One client held and released 35,000 seats, a call at a time, and caused 38 to 40 elections in 20 s. 059df00 had none. In K21, [the rough
on-sale at peak](../separate-machines.md) had 180 elections and 38 s of unanswered writes. That this was its cause is likely, and not proved.

**Cause.** A turn's changes are staged and applied on the driver. The leader's answers as a follower of other shards then come late, and `Lapses` counts every
delay, whatever its cause. It handed over all its shards, the load followed, and its successor limped next.

**Fix.** Only the node knows why it is late. The driver times each round by the wall and by its thread's processor time, and a node whose own work explains
the delay is *overworked* (`overwork.rs`). It ignores its leaders' verdicts, asks for long promises, reports no slow links, and does not move a lead for distance. A short promise also
allows for twice the longest recent round. Nothing on the wire changes, so this works beside d031bd6.

| Option, by reasoning | Why not |
|---|---|
| A higher threshold | It keeps nodes that do limp |
| Each answer says how long its sender worked | It needs a new message, and would wait for `finish-upgrade` |
| Excuse a node whose thread is busy | A seventh of its time in long rounds is enough to limp, and a paused node can be busier than that |
| Excuse any long rounds | Each pause leaves a backlog, which is a long round. So work must be at least half of the time stalled |

**Tests.** `a_leader_that_is_only_busy_keeps_its_shards` had 26 to 44 elections at 60 ms a write. `so_does_one_whose_rounds_come_near_the_shortest_promise` has 100 and 200 ms. The tester's script
has no election now. The handovers for distance under overload have no test of their own: [the surge](../surge-drill.md) counts all elections.

**Cost.** An overworked leader that dies is replaced in 900 ms, not 250. It is not relieved of a real limp, or of slow links, until 10 s after its load. Each round reads one more clock, which was not measured.

**Left.** A first round that is longer than a short promise, with no warning, still costs an election. K21 was not run again on separate machines.
