# Routes could call outside services before `resume`

A model tester found it, on real processes.

**How it showed.** A node that was down during an import answered a route as it started. And a rehearsal ran no effect, but its routes could `fetch`.

**Cause.** A request with no token did not wait for the node to hear from its peers. And only effects asked whether the tenant was held.

**Fix.** Routes wait as calls do. A deployed app's `fetch` fails wherever effects are held. A node that is running and cut off cannot be told, so an import raises a doubt for any that does not refuse the connection. See [the design](../whole-or-shut.md).

**Cost.** A node that has just started serves no route until two peers have answered. A compiled-in route uses its own sockets, so a rehearsal cannot stop it.

**Test.** `a_node_that_missed_the_import_runs_no_route`, `an_import_fails_beside_a_node_that_may_be_running_and_cannot_be_told` and `blocks_and_retired_arguments_come_back_and_resume_names_what_does_not`.
