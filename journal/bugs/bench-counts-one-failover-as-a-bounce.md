# The benchmark counted one failover as 80 changes of owner

Found by the model tester of limits. It very likely explains the object that seemed to change its owner 113 times.

**How it showed.** `roost bench hot-object` reported 87 and 81 changes for a queue whose site was killed once, and which never moved.

**Cause.** Answers were sorted by version. A write whose answer died with the old owner is answered again by the new one, with its old version. Those lie between versions that the old owner did answer, and each counted as two changes.

**Fix.** Answers are sorted by when they left the owner, and one whose version is older than an earlier answer's says nothing of the owner.

**Test.** `writes_that_are_retried_across_a_failover_show_one_change_of_owner`.
