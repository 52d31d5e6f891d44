# A TypeScript route for `/readyz` never ran

A model tester of the gateways found it.

**How it showed.** The deploy succeeded, and the node went on answering 200.

**Cause.** The route was looked for only in the compiled-in app.

**Fix.** It is looked for as any route of the tenant `default` is.

**Cost.** That tenant's route decides whether balancers use a node, as the manual says.

**Tests.** `a_deployed_route_answers_the_balancer`.
