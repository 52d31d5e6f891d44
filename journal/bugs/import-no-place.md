**Open.** A backup may not restore a confined object, and the refusal stops every later export.

Covers `operator/import-no-place`. Found by a model tester of the operator's tools.

**How it shows.** An object was confined to five sites, and a nearer site was then added. An import into the same six sites failed with `no_place` on every run. The id then answered 503 for good, and every export failed with "is partly imported". A cluster that lacks one of the five sites does the same.

**Cause.** `import_one` claims the id and then orders its placement, and nothing takes the claim back. That order must pass the test for a new confinement, which one that exists need not. Measured round trips can change the nearest four too.

**A fix.** Check the placement before the claim, and admit any confinement in which a shard can be placed. Do not follow the error's advice to delete the object: the import's receipt stays, so a later run leaves the object empty.

**Tests.** `known_bug_a_confined_object_is_restored_into_the_same_sites` and `known_bug_an_object_that_an_import_refuses_stops_no_export`.
