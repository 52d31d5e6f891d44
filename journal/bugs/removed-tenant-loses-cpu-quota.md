# A removed tenant's timers lost their CPU quota at a restart

Found by a model tester of the operator's tools.

**How it showed.** A tenant with 2% of a core and a busy timer was removed. After a rolling restart, the timer went from 3 to 49 turns a second.

**Cause.** The removal drops the quota from the configuration, and nodes kept it only in memory.

**Fix.** A node takes the last quota from the list of changes, which it keeps whole. Nothing new is stored, so this also holds for tenants that 0.3.0 removed.

**Test.** `a_removed_tenants_quota_is_still_known` covers the look-up. Only the tester's script restarts nodes.
