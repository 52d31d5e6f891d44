# An export could hold a client's second write without its first

Covers K13 and `operator/k13-export-skew`. The manual admitted it, and the model tester of the operator's tools showed it.

**How it showed.** With one clock 50 ms ahead, 20 of 20 exports had a later write of one client and lacked an earlier one.

**Cause.** Each leader cut by its own time, and a clock within 125 ms is not outvoted. Clients carry causes that shards cannot see.

**Fix.** The export raises a barrier in every shard, at which new writes and effects' results wait. Once all are up it has each shard cut, which lowers that shard's. Whatever lies beyond any cut happened after every barrier
was up, so a write that follows it finds a barrier or a cut. A barrier is only in its leader's memory, falls by itself, and has a random id. The export keeps the cut only if every shard's committed cut was made behind the
id that it first saw. No clock is trusted, and nothing new is stored or sent between nodes, so it works as soon as every node runs this release.

| Option | Why not |
|---|---|
| Cut first, and hold answers until all have cut, as the review said | A client also learns of a write from a snapshot, a watch or an effect, and followers serve those. Each would need a gate. |
| Hold answers for a fixed 125 ms | It trusts the clocks again. |
| Stop all turns | Reads would wait too, and queues would shed what they took for overload. |
| Store the barrier in the log | It would outlast a failover, but costs a commit more of waiting, a new row, and a rule for a command that has died. |
| A flag for "made behind a barrier", with no id | My first draft. A late copy of the order could raise a fallen barrier again just before the cut. |

**Tests.** `an_export_never_has_a_clients_second_write_without_its_first`, which also shows that a cut by clocks tears under the same load. Its client had to stop blocking the simulated command, which would now wait for
its own barrier. `an_export_that_stalls_keeps_no_write_for_long_and_gets_no_cut` and `a_write_that_waits_for_a_cut_applies_once_if_its_leader_fails_and_the_cut_is_void`.

**Cost.** Writes wait for about two round trips between the command and the furthest node, once in each export. If the command dies or a leader fails just then, they wait 1 s, and up to 3.6 s in later tries. Those that waited
arrive together, so a very busy object may shed some. Not measured on a wide network. While a node runs d031bd6, an export still cuts by clocks.

**Still open.** `known_bug_an_export_in_an_upgrade_never_has_a_clients_second_write_without_its_first` shows the cut by clocks.
