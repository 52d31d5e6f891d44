# A node that restarts in a cut-off metro runs no route or effect, yet passes `/readyz`

**Open.** A model tester found it, on real processes of 0.5.0.

**How to show it.** Run three metros of five nodes, with an app that has a route and an effect. Give its tenant any secret, used or not. Cut one metro off, then kill one of its nodes and start it again. Until the cut heals, that node answers every route with 503 while `/readyz` says 200. It also takes its shards back, and their objects' effects then wait. With no secret, both work. It showed in 2 runs of 2.

**Cause,** by reading. A node keeps secrets only in memory, and reads them from a wide shard (`of_tenant` in `control/secrets.rs`). Routes and effects need them first. `check_ready` does not ask for them, and nothing stops such a node from leading.

**A fix to try.** Fetch them from a neighbour. Until then, fail `/readyz` and leave the lead where it is.
