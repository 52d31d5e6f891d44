# More that tenants shared by name, or first come, first served

**Found by** a model's search of the node, the core and the sandbox for maps that are keyed by a name, after [route threads](tenants-share-route-threads.md).

| What was shared | How it showed | Fix |
|---|---|---|
| Spare places for effects, by name | By reading, one tenant's hanging `charge` left another's none | The tenant is part of the name |
| The backlog of effects | In the simulator, one tenant's full backlog got another's call 429 | Only a tenant with an even share of it, or more, is refused |
| A slow method's threads, and its ban from client threads | By reading, one tenant's slow `cart.add` put all tenants' behind four threads | A deployed method is known by its tenant too. Metrics add them up |
| The 10,000 places for running routes | On a real node, a visitor's requests to one route that waits got every other route 429 | A route with few runs may go past the limit |

**Cost.** The backlog and the running routes can pass their limits by a little for each tenant or route. Each turn of a deployed method hashes its tenant's name, which was not timed.

**What is left,** all by reading.

- Compiled-in methods are the same code for all tenants, and share their threads.
- `private_hosts` opens a host to every tenant.

**Tests.** `nor_another_tenants_effect_of_the_same_name_or_its_messages` and `a_route_whose_runs_take_all_of_a_nodes_places_stops_no_other` failed before the fix.
`tenants_deployed_methods_of_one_name_are_kept_apart_and_are_one_series_of_the_metrics` is a unit test, which failed with the tenant left out.
