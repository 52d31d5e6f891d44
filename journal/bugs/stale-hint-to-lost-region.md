**Open.** A gateway keeps a stale hint to a lost shard.

Covers `objects/stale-hint-to-lost-region` and `record/stale-cache-parks-on-stopped-shard`. Found by the model testers of objects and of the record.

**How it shows.** Tokyo read objects in London. They moved to New York, and London was lost. 40 of 50 pairs of gateway and object still gave 503 after 44 s: all but each object's holder.

**Cause.** For a hint to a lost shard, `locate` in `route/gateway.rs` looks only in the node's own replicas, keeps the hint and parks the request. Only an answer from the dead shard would send it to the registrar, and cache entries have no age.

**A fix.** Ask the registrar too. Keep the hint, since the registrar may be the one that stays down. Holders' hints and subscriptions have the same flaw (read, not run).

**Test.** `known_bug_every_gateway_reaches_an_object_that_has_left_a_lost_region`, in the simulator's stories.
