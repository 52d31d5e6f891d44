# Six sightings by a tester of metros

A model tester saw each once or twice, and left no script. Another model went through them.

| Sighting | Outcome |
|---|---|
| With two of five sites down and one replacement added, `status` advised a `roost remove` that would be refused | **Fixed.** It asked only whether the fence was safe. It now makes the command's own count of sites. `two_dead_nodes_of_five_are_replaced_and_removed` failed before |
| After `remove --site`, `inspect` showed past moves under the heir's name | **Fixed.** A move is stored by its shards, and the map does not say when one passed on, so both are named: `nyc2 (once nyc6)`. The test is `a_past_move_names_a_site_that_has_since_been_removed` |
| `remove` did not wait for a joining replacement | Fixed earlier. It waits 30 s |
| `status` said "healthy" above "WRITES WERE LOST" | Fixed earlier |
| `status` said `PARTITIONED` with no cut, while shards were stopped | Not run again. By reading, it now calls only sites whose shards all serve |
| Wide shards had three members for 13 to 18 s beside a dead metro | By reading, as designed: repair begins after 10 s, and each round of silent spares takes 4 s to rule out. The manual now says so |

Neither fix is on a request's path.
