**Open.** Not all freed space comes back within the promised minute.

Covers K42, which a model found by reading the history.

**How it shows.** Up to 4 MiB stay dead for good, where 1 MiB did. Rewriting more than some hundreds of MiB takes over the minute.

**Cause.** ed9ad05 stopped sweeping small amounts, which cost a busy node more CPU than the space was worth, and tripled its test's allowance. 077bf33 added the exception for large rewrites to the manual.

**A fix.** Sweep a small remainder once the node is quiet. Large rewrites are bound by the disk's speed.

**Test.** `known_bug_the_space_of_a_few_overwritten_rows_comes_back` holds the store to the earlier allowance. Large rewrites have none, since it would measure speed.
