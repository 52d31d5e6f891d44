# A metro at peak stayed collapsed after a busy spell

The model tester of endurance found it.

**How it showed.** After half an hour at peak, other processes shared the nodes' cores for 90 s. Four minutes later a third of the load was served. No answer was wrong.

**Cause.** Full nodes passed their largest objects to each other, and every node stored every copy. Checkpoints then fell behind, and nodes stood aside for that.

**Fix.** Busy nodes ration such moves, and [a slow checkpoint is no fault](scattered-deletes-stop-the-cluster.md). [An hour at peak](../an-hour-at-peak.md) has the runs, the options and what is left.

**Cost.** In a busy metro, objects spread more slowly, and one of over a few megabytes does not move for load at all.

**Test.** `nodes_that_are_full_by_turns_do_not_pass_large_objects_round`.
