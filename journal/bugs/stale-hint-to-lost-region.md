# A gateway keeps a stale hint to a lost shard

Covers `objects/stale-hint-to-lost-region` and `record/stale-cache-parks-on-stopped-shard`. Found by the model testers of objects and of the record.

**How it showed.** Tokyo read objects in London. They moved to New York, and London was lost. 40 of 50 pairs of gateway and object still gave 503 after 44 s: all but each object's holder.

**Cause.** For a hint to a lost shard, `locate` in `route/gateway.rs` looked only in the node's own replicas, kept the hint and parked the request. Only an answer from the dead shard would have sent it to the registrar, and cache entries have no age.
A holder's stale hint did the same, and so did an id that names the lost site, wherever its object was.

**Fix.** A request that has been parked for 500 ms starts a recheck (`route/rechecks.rs`): an inspection of the object goes to its registrar and to the two nearest holders that answer.
Only an owner's answer replaces the hint. An inspection is an old request, so this needs no `finish-upgrade`.

**Not chosen,** by reasoning. Dropping the hint: the registrar may be the one that stays down. Sending the request itself by the registrar: a write that is passed on to a silent shard is in doubt,
so `not_applied` would become `unknown`, and in an ordinary failover it would be away when the new leader is found.

**What went wrong.** The first draft also asked while the network was full, and `a_cluster_that_lost_every_lease_to_a_full_network_recovers_under_load` was left with a shard without a lease. Such a node now asks nothing.

**Cost,** not measured. The first request for such an object from each gateway waits 500 ms and a round trip more. Each object that requests wait for costs up to three small messages in 1.2 s, for 1,024 objects at once.
A subscription still keeps its stale shard, so its watches are served by polls. An object whose registrar is lost and that neither holder knows of is still not found.

**Tests.** `stories/stale_hints.rs`. The first of them was the known bug's test.
