# Calls to a lost metro keep gateways from objects elsewhere

**Open.** Found by a model tester of histories, on real processes. The causes were read, and match the controls.

| While clients call a metro that is down | Cause |
|---|---|
| 4 to 11% of new plain ids got 503 | All searches for leaders share `full_rounds`, and those for dead shards never end. With no token a search asks one node, often a dead one |
| A failover elsewhere took some gateways over 28 s | The same |
| About half of the objects that had left the metro got 503 at a busy gateway | Only a recheck corrects a hint to a lost shard, and objects that really are lost take nearly all 1,024 places |

**A fix to try.** Give a search's first rounds a budget of their own. Recheck last what its registrar has placed in the lost shard.

**Tests.** `stories/known_bugs/lost_metros.rs` shows the first and the last. Stories with 5, 10 and 15 dead nodes did not show the slow failover, and we did not find out why.
