# A fence shut out the only logs that reached a landmark

Found by a model tester of the fix that brought [landmarks](../recovery-rule.md) and [checked fences](../fences.md).

**How it showed.** Three members started on old `data/` while the other two were down with intact disks. `status` said that the logs lacked committed entries, and advised fencing the two.
`declare-lost` did so, and the shards could never recover.

**Cause.** The check knew two of a recovery's three rules. It never looked at landmarks.

**Fix.** One remaining voter, whole or a stand-in, must have a log that reaches the landmark. That is the latest that any answering node has noted or knows to be committed, since the fence brings those too.
Each member now reports its landmark and the term of its last entry, in the admin API's JSON.

**Set aside by reasoning.** The command's own map is not enough: nodes note landmarks by themselves, and pass them on only with a fence. Nor is comparing always right: reports are not of one
moment, so under load the remaining logs may seem to trail a commit. A serving leader or three confirmed voters among those left therefore pass without the comparison.

**Tests.** `the_only_members_whose_disks_are_not_known_to_be_old_are_not_fenced`, `the_only_logs_that_reach_a_landmark_may_not_be_fenced_whoever_knows_of_it` and
`three_confirmed_members_may_trail_a_commit_that_was_reported_later`.

**Cost.** Three more numbers for each shard in a report. Fencing a running leader under load, while fewer than three others are confirmed, may be refused until they are. A node of the last
release reports no term, so its log is compared by index alone. Nothing was timed.
