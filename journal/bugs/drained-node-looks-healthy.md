# A load balancer could not see a drain

Found by a model tester of operations.

**How it showed.** Behind HAProxy with checks of `/healthz`, 5% of writes failed while two nodes were drained and restarted in turn.

**Fix.** `/readyz` fails once a node is drained. With checks of that, the same trial failed none of 1,363 writes, in one run.

| Option | Against it |
|---|---|
| `/healthz` fails on a drained node | The node still votes, and alerts and the upgrade's steps go by that check |
| `/readyz` is `/healthz` and the drain | One stopped shard fails all five of its members, so a balancer would have no node for the other objects |
| `/readyz` is only the drain | A node that is cut off would keep its clients |
| A node keeps its port open for a while after SIGTERM | It cannot know how long the balancer needs, and every restart would take longer |

**Tests.** `readiness` in `roost-node`. None has a node of which only some shards are stopped.

Two more faults of plumbing were fixed with it. `Accept` was searched as text, so `Text/Event-Stream` got one answer and `text/event-stream;q=0` a stream.
The `mediatype` crate now parses it. And CORS exposed a fixed list of headers, which lacked `Roost-Heartbeats`, `Allow` and those of edge handlers. The list is now made from each reply.
