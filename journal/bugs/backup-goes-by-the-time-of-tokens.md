# The backup went by the time that tokens expire by

Covers `connectors/feed-never-ends-under-wrong-clocks`. Found by the model tester of connectors.

**How it showed.** With three of five clocks an hour ahead, `roost changes` gave every change and did not end.

**Cause.** Nodes reported `clock::wall()`, which follows later wall clocks in a dispute. Stamps do not. The lag, `backup stop` and spans such as `10m-ago` had the same error.

**Fix.** All of the backup uses `clock::cluster()`. A command that must have every write also takes the highest stamp that any node has heard of, since one node's time may be behind another's stamps. Without `--follow`, the feed's waits add up, so it ends even if a node of 0.5.0 gives it a wrong time.

**Test.** `while_most_clocks_are_ahead_the_feed_ends_and_the_backup_is_not_behind`.

**Cost.** Those commands call every node once.
