# One long step on a calm node costs a lease

**Open.** A model listed it [by reasoning](../plain-hangs.md), and the simulator shows it.

**How it shows.** After a run of quick writes, one that takes its node 400 ms causes an election. One of 100 ms causes none. An idle shard, whose promises are longer, stood 600 ms but not 900.

**Cause.** A node asks for longer promises only once its rounds have grown long. Followers cannot tell the first such round from a death, and a longer promise makes every failover as much longer.

**Test.** `known_bug_one_long_step_on_a_calm_node_costs_no_lease`.
