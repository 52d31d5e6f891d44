# A partial export lacked the survivors' writes if the backup was restarted after the loss

Found by a model tester of the operator's tools, in two runs of two.

**How it showed.** The metro with shard 0 was lost, and the backup was stopped and started. `export --at latest --partial` succeeded as of the old run's end. A hall that had sold 50 seats had sold 5. With another metro lost, it failed.

**Cause.** Readers found the runs from the first shard's bases alone. And a partial cut left out only shards whose logs had ended, not those that had never begun.

**Fix.** Runs are found from all shards, and a partial cut leaves out those with no base in its run.

**Cost.** Finding a time lists every shard's bases, 32 at once, even for `get --at`.

**Test.** `a_run_in_which_some_shards_had_no_part_still_gives_the_others_writes`. It takes a base away, and stops no metro.
