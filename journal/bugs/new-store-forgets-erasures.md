# A new store gave an erased id's stored answers

Found by a model tester of the operator's tools, in two runs of two.

**How it showed.** After a keyed write, a delete, `backup erase` and `backup start` with a new store, exports had the id and its answer again.

**Cause.** We had taken a new store to have none of an erased id's past, and copied erasures only to one that was used before. But its first bases have the id's idempotency records.

**Fix.** A new store gets the last one's erasures, and the ledger's.

**Cost.** One small file for each id that was ever erased. If the last store hangs, `start` waits 10 s more.

**Test.** `a_new_store_gives_no_answers_of_an_id_that_was_erased_in_the_last`.
