# A page repeated a route that had succeeded

A model tester of the gateways found it.

**How it showed.** The route passed on a bank's `Access-Control-Expose-Headers`. `roost.fetch` ran it 20 times, and reported no answer.

**Cause.** The node then exposed no header of its own, and the client went by `Roost-Time`.

**Fix.** The node always exposes its own, which mends clients of 0.5.0. New ones go by `Content-Type`, which a browser always shows: see [routes-like-calls](../routes-like-calls.md).

**Cost.** One more header on such answers.

**Tests.** `a_page_reads_the_nodes_own_headers_beside_those_that_a_route_has_chosen`.
