# After a change of stores, a partial export still needs the lost one

**Open.** Found by a model tester of [the first fix](partial-export-needs-lost-shards.md). The export is refused, and gives nothing wrong. The causes were read, not traced.

| History of the lost `--also` store | What is refused | Cause |
|---|---|---|
| The backup first ran without it, and was stopped | `latest`, and each time of the new run | `without_lost_store` takes an earlier run's bases to show that a shard is here |
| It went from one site to another | `latest`. A named time works | `latest` needs a time that all shards with a base share |
| It has been given a new address | Earlier times, and `get --at` if it had shard 0 | A dropped store counts as no trouble, and `runs` goes by shard 0's bases |

**No fix was built.** Counting only the last run's bases would mend the first row's new run, but would leave those shards out of the earlier run, which is whole.
Which shards are lost depends on the time. The fix to try is to take them from the plan in that time's charter, and to find runs from all shards.

**Test.** `known_bug_a_partial_export_needs_no_lost_store_after_a_run_without_it` shows the first row.
