# Three hanging effects of one tenant held up every other tenant's

**Found by** a model's [search for what tenants share](tenants-share-names.md), and shown by a unit test.

**Cause.** The first took the node's 1,024 places, and each of the others half of the spare ones. Nothing counted a tenant's places.

**Fix.** The last quarter of the spare places is for tenants that run fewer than 64 effects. More places were not added, since their number follows from the files that a node may open.

**Cost.** A tenant with two hanging effects has 32 places for its others, not 64. Once a second tenant's effect hangs too, a third's wait their turn in the queue.

**Test.** `one_tenants_hanging_effects_leave_spare_places_for_another`.
