# A cluster that has grown needs other metros for its own objects

**Open.** Found by a model tester of metros, on real processes. The causes were read.

| How it shows | Cause | A fix to try |
|---|---|---|
| With the founding metro down, all 50 new ids of an added site got 503 | `founding_registrar` puts an added site's slots in a founding site, and they move only when used | Sweep them when the site is enlisted |
| After London gained a node and restarted, 21 of its 100 idle objects got 503 there while it was cut off | `search` looks only in the shard that the slot picks today, and a member fetches no hints for its own shards | Look in the node's other shards too |

**Tests.** `stories/known_bugs/grown_clusters.rs`.
