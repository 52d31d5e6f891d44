# Dead peers slowed the search for a detour, and a full network stopped rechecks

A model listed both by reading, beside [their kin](calls-to-lost-metro-starve-searches.md). Both proved true in tests, and neither was run on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Beside 18 dead peers that were still called, the way round a new cut took 8.3 s to find, against 0.4 s | All silent peers took equal turns | Every other turn goes to the peer that answered last, for 10 s |
| A gateway with a full network gave 503, call after call, for an object that had left a lost metro | It sent no recheck, though it counted the owed one as sent | The one recheck that a request is owed goes in any case |

**What failed.** Favouring the peer with the fewest probes still took 5 s: among so many, the dead had had few too.

**Cost.** For 10 s after a peer falls silent, others are probed as little as half as often. A congested gateway sends up to three small messages for a request that it could not send.

**Open.** A peer that is cut off in the same moment as many die still takes turns with them. Nothing tells them apart, and more probes could fill a network: `known_bug_nor_do_peers_that_die_just_as_the_link_is_cut`.

**Tests.** `dead_peers_do_not_hold_up_the_search_for_a_detour` and `a_gateway_whose_network_is_full_reaches_an_object_that_has_left_a_lost_region`.
