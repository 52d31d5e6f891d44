# A partial export from a store needed shards that it was to leave out

| How it showed | Found by | Cause | Fix |
|---|---|---|---|
| With an `--also` store lost, the other gave nothing | A model tester of the fixes to the backup | Only a shard whose log had ended counted as missing | If a store cannot be read, shards with no base in the others are missing too, and have no say in `latest` |
| After the first shard was lost and an app took a compiled-in name, every later time was refused | A model tester of the operator's tools | The charter from just before a time came from the first shard | It comes from the first that reaches that time |

**Tests.** `a_partial_export_needs_only_the_store_that_survives` and `the_charter_before_a_time_is_known_though_the_first_shards_log_has_ended`.
