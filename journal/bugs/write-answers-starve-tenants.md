# Unread answers to one tenant's writes shut out other tenants

**Found by** a model tester of [the memory shares](../memory-shares.md).

**How it showed.** Users or servers of one tenant pipelined writes with large answers, and did not read them. Another tenant's reads of 5 KB were refused.

**Cause.** An overdraft was bounded only for its caller, but counted against every group, the node too.

**Fix.** An answer that overdraws counts against its caller alone, so no group passes its limit. A caller's writes are refused on entry while it has an overdraft.

**Option not taken.** To bound a tenant's overdrafts would drop the answer to one user's purchase through others' greed.

**Test.** `one_tenants_overdrafts_take_nothing_from_another` failed before the fix.

**Cost.** Overdrafts come on top of the node's 256 MiB, and as before are bounded only for each caller. An answer that overdraws takes the lock twice, which was not measured.

That left a crowd unbounded, which was [fixed later](crowds-overdraw-without-limit.md) by the option that was not taken here.
