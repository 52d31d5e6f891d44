# `roost status` was healthy while nothing was backed up

Covers `newcomer/status-is-healthy-while-backup-is-stuck`. Found by a model tester that acted as a new user.

**How it showed.** After 75 s with the store's folder gone, it said "healthy" and nothing of the backup.

**Cause.** It never asked.

**Fix.** It asks the leaders, as `backup status` does. Past 30 s of lag, which is the alert's limit, it is not healthy. It names any trouble at once, and says so if a production cluster has no backup, as a restored one has not. `roost join` does not test the store: a mount can go at any time, and this shows both.

**Test.** `a_store_that_is_away_shows_in_status_and_is_not_left_unasked`.

**Cost.** One more call of each node that has answered.
