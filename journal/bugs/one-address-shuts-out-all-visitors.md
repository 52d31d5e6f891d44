# One address that asks for a missing path shuts out all visitors

**Open.** A model tester found it, on real processes of a build of 0.6.0.

**How to show it.** Give `default` a quota of 150 requests a second. Flood a path that no route has from one address, and read a public method once from each of 40 others. 37 got 429 `over_quota`. None does if the flood is of the method, or on 0.5.0.

**Cause.** It came with [counting public routes](public-routes-pass-the-quota.md). `edge::serve` charges the visitors' bucket before it matches a route, and has no limit for each address. Methods' visitors share that bucket.
