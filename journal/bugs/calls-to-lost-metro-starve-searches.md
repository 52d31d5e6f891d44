# Calls to a lost metro kept gateways from objects elsewhere

Found by a model tester of histories, on real processes. Our stories of outages had stopped calling what was lost.

| While clients called a metro that was down | Cause | The fix |
|---|---|---|
| 4 to 11% of new plain ids got 503, and a failover elsewhere took some gateways over 28 s | All searches for leaders shared five full rounds a second, and those for dead shards never end. With no token a search asked one node, often a dead one | A search always asks the likely members, unless all are silent or the network is full. Only further nodes have a budget, which goes to the search that has waited longest |
| About half of the objects that had left the metro got 503 at a busy gateway | Only a recheck corrects a hint to a lost shard, and objects that really are lost took nearly all 1,024 places | Once a shard has been lost for 2 s, each of its requests is owed one recheck |
| Found by reading: at about 8,000 such calls a second, no request could wait for a failover or a recheck | They filled the gateway's 32 MiB for requests with no leader | Beyond 16 MiB, they end a second after their recheck |
| Found by reading: messages to a shard in an election were dropped, and had to be repeated | Messages to dead shards filled `MAX_HELD` | Those get half of it |

**Not chosen,** by reasoning. A budget for each search's first rounds: a metro's loss starts sixty searches in the same moment as those for the wide shards. Skipping silent nodes: a gateway has no link to other lanes, so it never sees them fall silent.
Rechecking last what was found to be lost: at 2,000 different ids a second, nearly every object is asked for the first time.

**Cost,** by calculation. A gateway sends about three small messages a second for each dead shard that is being called, where it sent under one, and up to three for each call to another lost object.

**Also read, and left alone.** Retry budgets, windows and the polls of watches are for each shard, and throttles for each object. Inquiries skip lost shards. The 50,000 calls that a node holds are more than can wait for leaders.
Probes of silent peers, and rechecks on a full network, [were fixed later](dead-peers-slow-a-detour.md).

**Tests.** `stories/lost_metros.rs`. Its story of a failover elsewhere also passes with the old budget for searches, so only the tester's script showed that. The share of `MAX_HELD` has none.
