# An export can hold a client's second write without its first

**Open.** Covers K13 and `operator/k13-export-skew`. The manual admitted it, and the model tester of the operator's tools showed it.

**How it showed.** With one clock 50 ms ahead, 20 of 20 exports had a later write of one client and lacked an earlier one.

**Cause.** Each leader cuts by its own time, and a clock within 125 ms is not outvoted. Clients carry causes that shards cannot see.

**What a fix needs.** A shard must hold its answers from its own cut until all have cut, and a timeout must void the export. Not tried yet.

**Test.** `known_bug_an_export_never_has_a_clients_second_write_without_its_first`.
