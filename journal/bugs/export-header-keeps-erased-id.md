# An export's header has an erased id

**Open.** A model tester found it, on real processes of a build of 0.6.0. 0.5.0 does not have it.

**How to show it.** Run `roost each`, delete its last object, and `backup erase` that id. A live export and one from the store both have the id in `surroundings.places`.

**Cause.** A place keeps its last id after the run has ended, and `Surroundings::of_cut` copies it. By reading, so it is with the ids that were sent or are owed, and with a block's.
