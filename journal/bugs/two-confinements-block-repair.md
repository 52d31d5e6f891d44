**Open.** Two confinements that each have a spare site can stop a shard's repair.

Covers `two-confinements-block-repair`. Found by a model tester of the operator's tools.

**How it shows.** Some objects were confined to five sites and `bos`, others to the five and `was`. One of the five died. Three shards stayed on four copies, and `roost remove` never returned.

**Cause.** A shard takes members only in the sites that all its objects allow, and nothing moves objects apart.

**Done.** `remove` refuses, and it and `status` [name the objects](remove-confined-hangs.md). Giving them a spare site in common lets repair go on.

**Not built.** Each of these was set aside by reasoning.

| Option | Why not |
|---|---|
| Repair with a site that only some objects allow | It copies the others out of their confinement. |
| Refuse a confinement that leaves its shard no spare | An object's shard follows from its id, so whether an order worked would depend on other tenants' objects. |
| Move the objects apart when repair is stuck | A shard takes an object only if its members lie within the object's sites, and the site's other shards are repaired towards the nearest spare, whatever the object needs. So it takes shards that are placed by confinement, and routes to objects outside their lane. That is a new design. |

**Tests.** `status_and_remove_name_confinements_that_share_no_spare_site`, and `known_bug_objects_with_different_spare_sites_get_their_fifth_copies_back`.
