# Two runs of one seed had different hot objects on one thread

Found by a model that traced the collapse of seed 8312.

**How it showed.** That seed collapsed in three runs of four, and gave 11 ms in the fourth. We [blamed seven changes](../tuning-that-was-taken-back.md) for the difference, and took them back.

**Cause.** Every id began with six random letters, so that runs on one cluster would not meet. An id's hash picks its shard, and two of a sale's three objects share one of a site's four shards five times in eight.

**Fix.** The letters follow from the seed, and from the number of this run among the cluster's runs of that seed. A cart that is kept for the seed counts them, by its version.

| Option | Why not |
|---|---|
| Letters from the seed alone | A second run on one cluster would meet the first one's seats, and fail its check |
| An option that names the run | The default would stay wrong |

The formula has one free number. We took the first that puts each of 8312's two busiest seat maps in the shard of its queue. That does the same to the third, and its chat. The traced collapse had one such pair, so the seed is now harder than it was. Other seeds are not chosen in any way.

**Tests.** `a_seed_fixes_the_ids_and_its_second_run_on_one_cluster_has_others`, and `seed_8312_begins_with_each_of_its_busiest_seat_maps_in_the_shard_of_its_queue`.
