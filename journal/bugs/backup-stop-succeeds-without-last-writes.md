# `backup stop` succeeded though the store lacked the last writes

Covers `recovery/backup-stop-succeeds-without-last-writes`. Found by the model tester of recovery.

**How it showed.** The store was away for a moment. The command warned and stopped the backup, and a restore had a sold seat as free.

**Cause.** It gave up at the first failure to read the store, and only printed that.

**Fix.** It keeps looking for 15 s, and settles `missing-writes` before it stops anything. So does a `start` that leaves a store. [The other warnings](../warnings-that-were-doubts.md) were read too.

**Test.** `a_store_that_is_away_shows_in_status_and_is_not_left_unasked`.

**Cost.** Replacing a lost store needs `--accept missing-writes`.
