# One tenant's large writes got another's refused, if their callers had one name

Covers `fix-queues4/tenants-share-a-flow`, found by the model tester of the fixes to queues. [Shares of the room for large requests](greedy-large-bodies.md) caused it.

**How it showed.** While tenant a's server `shop` queued writes of 1 MB, tenant b's server `shop` got 429 for about 30% of its writes of 5 KB to idle objects.

**Cause.** A flow names no tenant. That was harmless within one object's queue, but the room for large requests spans a shard, or a gateway.

**Fix.** That room is shared by tenant and flow. The lines of snapshot reads and of a slow method's calls had the same mistake, found by reading, and now go by
tenant and caller. Objects' own queues, and the gateway's throttles, name an object and so a tenant.

**Test.** `callers_of_one_name_in_two_tenants_have_a_half_each`. The two other lines have no test of this.

**Cost.** A copy of the tenant's name for each large request, and for each call that joins those lines. That was not measured.
