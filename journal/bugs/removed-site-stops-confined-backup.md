# Replacing a site stopped the backup of a confined object's shard

Seen once by a model tester of the backup tools.

**How it showed.** A new site was added beside one that `--also` named, and the old one removed. A shard with a confined object then shipped nothing, so no later time could be restored.

**Cause.** A removed site's shards belong to the nearest site, whatever their confinements. That site sent to the main store, which lay outside them.

**Fix.** Such a shard sends where a site within all its confinements does. A leader also leaves the old store when a shard's store changes. It used to ship to both until it was deposed.

**Cost.** With several stores, a leader reads each shard's confinements a few times a second.

**Test.** `a_shard_that_passes_to_a_site_outside_its_confinements_keeps_a_store_within_them`.
