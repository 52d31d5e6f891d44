**Open.** Two confinements that each have a spare site can stop a shard's repair.

Covers `two-confinements-block-repair`. Found by a model tester of the operator's tools.

**How it shows.** Some objects were confined to five sites and `bos`, others to the five and `was`. One of the five died. Three shards stayed on four copies, and `roost remove` never returned.

**Cause.** A shard takes members only in the sites that all its objects allow, and nothing moves objects apart.

**Done.** `remove` refuses, and it and `status` [name the objects](remove-confined-hangs.md). Giving them a spare site in common lets repair go on.

**Not tried.** Repair by itself needs the objects in different shards. But a shard takes an object only if its members already lie within the object's sites, so one would have to be repaired for it first.

**Tests.** `status_and_remove_name_confinements_that_share_no_spare_site`, and `known_bug_objects_with_different_spare_sites_get_their_fifth_copies_back`.
