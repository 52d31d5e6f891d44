# A flood causes an election on nodes that share a core

**Open.** A model's run of `scripts/drills surge` showed it, with five nodes on one core.

**Cause,** as [traced](../surge-drill.md#the-election-traced). A node with one thread reads up to 256 turns of its connections between two rounds. That is about 150 ms of work, and five times as long on a shared core, which no promise covers.

**The attempt.** Letting only a few flooded connections read in each round ended the elections. But their backlog then outlasted the surge by 5 to 10 s, and the drill passed only sometimes, with cheaper refusals that are [speed work](../work-that-was-not-kept.md).

**Test.** `known_bug_so_does_one_whose_long_round_is_mostly_a_wait_for_a_shared_core`. It has the long round and no HTTP, so only the drill could show that shorter rounds help.
