# A tenant's quota did not count its public routes

Found by a model tester, on real processes.

**How it showed.** Under a quota of 10 a second, all 300 requests of a burst with no token wrote.

**Cause.** Only a request with an identity was charged.

**Fix.** One with none is charged to a quota of the routes' visitors, if a route admits it. Probes are not, and an address still has no limit of its own there.

**Wrong at first.** It shared the quota of methods' visitors, and counted paths with no route. Another model tester then shut out 37 of 40 visitors by asking for `/wp-login.php` from one address.

**Cost.** Strangers who flood a public route can use up the quota that webhooks need. Users, and visitors of methods, have their own.

**Test.** `public_routes_count_against_the_quota_of_the_tenants_visitors`.
