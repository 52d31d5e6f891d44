# A deploy was refused while a large metro was down

Found by a model tester.

**How it showed.** With a metro down that had half of the nodes, `roost deploy` said that too few had loaded the release, though the ledger still served.

**Cause.** The command asked for a majority of all nodes. That rule keeps objects from waiting for their code, and the ledger alone makes a deploy safe.

**Fix.** It counts only the nodes of metros in which some node answers. To count only the nodes that answer would have let one node of a broken metro begin a deploy whose outcome is then unknown.

**Cost.** If a metro runs but the command cannot reach it, its objects wait while its nodes load the release.

**Test.** `a_deploy_goes_ahead_while_a_metro_with_half_of_the_nodes_is_down`.
