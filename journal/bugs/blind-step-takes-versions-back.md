# An import with slow clocks let a later restore take versions back

It was a known issue, left by [an earlier fix](parallel-imports-floor.md).

- **Cause.** If the cluster's time was over a minute before the file's, the import put the floor 12.7 days ahead. A later restore from an older file knew nothing of that.
- **Fix.** Such an import is refused, since it cannot tell whose clocks are wrong. With `--clocks-are-right` it takes the present time for the file's, and needs no blind step.
- **A wrong guess.** We had thought that a refusal must also meet every file of a cluster that has taken a blind step. It need not, if it looks at the file's time and not at its floor.
- **Cost.** One more round of questions in each import.
- **What stays.** Clocks that are behind an earlier restore's, but past the file's time, show nothing wrong. Neither the file nor the new cluster has heard of that restore. `known_bug_a_restore_passes_an_earlier_one_whose_clocks_showed_a_later_time` shows it.
- **Test.** `a_file_from_after_the_clusters_time_never_puts_versions_days_ahead`, on real processes. It failed without the fix.
