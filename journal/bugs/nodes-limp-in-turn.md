# On shared hosts, nodes were judged to limp in turn

**Who found it.** A model that measured 0.5.0 on [thirty machines](../separate-machines.md#thirty-machines).

**How it showed.** Five to twelve nodes limped in each run, with ten times the elections and moves of 0.4.0.

**Cause.** A node was slow once it had been four times as late as its neighbours for 1.8 s. A shared host is that busy in spells, so a node gave up its shards and clients as its spell was ending, and took them back 5 s later.
We first suspected the leaders' verdicts, and hosts that are all starved alike. Neither made a node limp in the simulator. The spells are inferred from that, and were not measured on the machines.

**Fix.** At four times it must be late for 10 s. At sixteen times, 1.8 s are still enough.

**Cost.** A machine that stays four to sixteen times as late is relieved 8 s later or more, also if it is shedding calls meanwhile. See [the figures](../shared-hosts.md#what-nodes-did-to-themselves).

**Tests.** The stories `no_shard_moves_while_each_host_in_turn_is_busy_for_a_spell` and `a_node_whose_host_stays_busy_limps_though_the_others_lose_time_too`.

**A second fault.** The second story soon failed after unrelated changes. A host that is always busy passes three reviews in ten, and each of those undid a late one, so the 10 s took over 20 on one seed of four. A timely review now undoes half as much. By that run's recorded reviews the node limps after 17 s. The story is unchanged.
