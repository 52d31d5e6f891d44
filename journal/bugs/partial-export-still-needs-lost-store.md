# After a change of stores, a partial export still needed the lost one

Found by a model tester of [the first fix](partial-export-needs-lost-shards.md). The export was refused, and gave nothing wrong.

| History of the lost `--also` store | What is refused | Cause |
|---|---|---|
| The backup first ran without it, and was stopped | `latest`, and each time of the new run | `without_lost_store` takes an earlier run's bases to show that a shard is here |
| It went from one site to another | `latest`. A named time works | `latest` needs a time that all shards with a base share |
| It has been given a new address | Earlier times, and `get --at` if it had shard 0 | A dropped store counts as no trouble, and `runs` goes by shard 0's bases |

**Fix.** Which shards are lost depends on the time. While any store that the backup has had cannot be read, a partial export leaves out those that the other stores cannot give at its time.
For `latest`, those are the shards with no usable base in the last run, or whose logs end before another's first base. Runs are [found from all shards](partial-export-misses-new-run.md).

**Rejected.** Counting only the last run's bases would leave those shards out of an earlier run that is whole. Going by the plan in that time's charter fails for a shard with confined objects, whose store depends on them.

**Cost.** While a store is lost, or once a dropped one has been removed, a partial export also leaves out, and names, a shard that has a plain gap at its time [and a later base](partial-export-passes-over-missing-file.md).

**Tests.** `a_partial_export_needs_no_lost_store_after_a_run_without_it`, and `a_partial_export_lacks_just_the_shards_that_a_lost_store_had_at_its_time` for the other two rows.
