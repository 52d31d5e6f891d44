# A tenant's quota did not count its public routes

Found by a model tester, on real processes.

**How it showed.** Under a quota of 10 a second, all 300 requests of a burst with no token wrote.

**Cause.** Only a request with an identity was charged.

**Fix.** One with none is charged to the quota of the tenant's visitors. Probes are not, and an address still has no limit of its own there.

**Cost.** Strangers can use up the quota that webhooks need. Users have their own.

**Test.** `public_routes_count_against_the_quota_of_the_tenants_visitors`.
