**Open.** The search for a way round a cut skips paths, and runs out of probes.

Covers `record/no-detour-between-cut-metros` and seed 1270099477 of d031bd6. Found by the model tester of the record, and by the simulator.

**How it shows.** With two metros cut from each other and a third that reached both, 25 of 25 writes failed for 45 s. In the seed, nine of ten nodes drained, and all 20 probes of the tenth were refused, though it answered through a relay.

**Cause.** `search` in `selector.rs` tries only the ranks 2^k - 1, modulo the number of paths, and so never the ninth of nine. Each silent or draining peer wants two probes a second of a budget of ten. The dead path is paid for first, and a refused probe counts as sent, so the same peer always loses. The dispatcher then rules out a leader whose direct link is silent.

**A fix.** Visit every relay, move on only when a probe has left, and pay for the detour first. The second story cuts the link, which the seed did not: without the cut, two attempts at its timing showed nothing.

**Tests.** `known_bug_calls_go_round_a_cut_between_two_metros`, `known_bug_a_gateway_with_many_draining_peers_reaches_a_leader_that_has_restarted`, in the simulator's stories.
