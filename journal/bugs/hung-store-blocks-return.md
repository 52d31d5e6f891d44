# A hung store kept the backup from returning to an earlier one

Found by a model tester of the fixes to imports and the backup. It was a new bug of [carrying erasures back](erased-object-returns-with-earlier-store.md), and was never released.

**How it showed.** The present folder hung, and `backup start` for an earlier one printed nothing for 150 s.

**Cause.** It read the hung folder's erasures, and reads of a folder have no timeout.

**Fix.** Opening and listing each such store gets 10 s, and then the command warns and goes on. Writing the erasures has no limit, since there may be many.

**Test.** `the_backup_returns_to_an_earlier_store_from_one_that_hangs`.
