# A node that restarted in a cut-off metro ran no route or effect, and was ready

A model tester found it, on real processes.

**How it showed.** The tenant had a secret. Until the cut healed, its routes got 503 at that node and the effects of the node's objects waited, while `/readyz` was 200.

**Cause.** Secrets are kept in memory, and are read from a wide shard. Readiness did not ask for them.

| Option | Verdict |
|---|---|
| Only fail `/readyz` | The node still takes its shards back, and their effects wait |
| Keep them on every node's disk | That spreads them in plain text |
| **Ask the neighbours too, and fail `/readyz` until the first reading** | Built |

**Fix.** If the read has taken 0.5 s, the node asks those of its neighbourhood for the secrets as of its own count of changes or later. One that lacks them is silent. A tenant that cannot be read no longer holds up the others'.
Readiness is not taken back by a later change, which would reach all nodes at once.

**What stays.** The question needs wire version 9. Before that, or if no neighbour has them, the node is unready for all tenants, and still leads.

**Cost.** One message to each neighbour for each slow read.

**Test.** `a_node_that_restarts_in_a_cut_off_metro_has_the_secrets_when_it_is_ready`.
