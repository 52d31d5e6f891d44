# One client with no token could stop every scrape

**Found by** a model tester of [the memory shares](../memory-shares.md), which brought the bug.

**How it showed.** One HTTP/2 connection asked for `/metrics` many times and gave no window. The operator's scrapes then got 429, even with an admin's token.

**Cause.** Every scrape counted against the one share of the anonymous. Its overdraft only doubled what had to be filled.

**Fix.** Each connection has room of its own for one scrape. Further ones count as any anonymous answer, and no longer overdraw.

**Options not taken.** To charge a scrape to its token helps nobody who scrapes with none, as the manual teaches. A share for scrapes can be filled as well. A shared, older answer would show wrong numbers.

**Test.** `scrapes_that_are_left_unread_stop_no_other_connections` failed before the fix.

**Cost.** Each connection can keep one scrape outside the node's 256 MiB. It was not measured.
