# A starved node keeps its only busy shard

**Open.** Models' benchmarks on [240 machines](../separate-machines.md#the-sixth-time) showed calls to the busiest objects waiting for seconds. That size could not be run again.

**How it shows.** In the simulator, one object gets half of what its node could do. With a third, a fifth and a tenth of a core, that node refuses 34, 60 and 80% of the calls beside four idle members. None waits for over 230 ms, so seconds would be the clients' repeats.
A follower with a tenth of a core costs nothing. We cannot say that this is all that the 240 machines met.

**Cause.** A node gives away shards, but not its only busy one, which would fill the next node just as well.

**The attempt.** Weighing work by the time that is withheld [was built and removed](../starved-leaders.md): an idle neighbour is never seen to starve, so the shard went round them. Left to try is for each node to remember, for minutes, that it starved under load.

**Tests.** `known_bug_a_starved_node_gives_its_only_busy_shard_to_an_idle_neighbour`, and `a_starved_follower_gets_no_call_refused`.
