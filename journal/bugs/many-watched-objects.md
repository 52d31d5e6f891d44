# Idle watches of many objects stalled a node, and caused failovers

Covers `stress/many-watched-objects`, found by the model tester of stress.

**How it showed.** One server watched 100,000 idle carts through one node. There were 6 to 8 failovers, and others' writes took up to 2.9 s. As many watches of
100 carts did no harm.

**Cause.** All upkeep that was due ran in one step, and there was more of it than a thread can do: 250,000 renewals a second, each a message both ways. Late proofs then called
for inventories, which pass a whole stream at both ends and made the next proofs later.

**Fix.** Each row adds to those above. The tester's script, one run each, with five nodes on three cores of a machine at a load of 100, and all but the last under a profiler:

| Change | Failovers | Slowest write | Stalls reported |
|---|---|---|---|
| Reviews, renewals and beats are done in slices (`pace.rs`) | 123 | 4.8 s | 121,000 |
| Past 4,096, subscriptions go by the leader's stream. A leader paces renewals and keeps one for each stream. Large streams get more time | 17 | 4.6 s | 100,000 |
| Large streams beat every 700 ms, proofs that queued up are passed over, and those subscriptions are reviewed every 1.2 s | 0 | 2.1 s | 23,000 |
| They poll every 400 ms, not 200 | 0 | 1.0 s | 0 |

**Wrong guess.** Slices alone satisfied the simulator's test, and did nothing for real processes, as the first row shows. The background scheduler was not used: it gives one slice
a round, so under long rounds a watch would be told seconds late that it has stalled.

**Tests.** `the_upkeep_of_idle_watches_is_done_in_short_steps` had 1,022 messages in one step. It cannot see the other walks. The story after it takes both kinds of subscription through a failover and a lost region.

**Cost.** Objects beyond the 4,096 cross to a far region once for each node, not once for the region. A stream of over 512 objects is mended up to 1.5 s later, and its reads go to the owner meanwhile.

**Left.** One stream is still passed in one step, which took up to 250 ms for 25,000 objects. So 100,000 watches fill most of a thread, and that node's other calls are slow. Ending that needs a proof for part of a stream, which is a change of the wire.
