# While one site was silent, a failover of a second could fail an export

Found by a model tester of the operator's tools, and reported as `export-fails-on-silent-member`.

**How it showed.** Of five sites with HTTPS, one was frozen, and another machine crashed just before the cut. Every shard had a leader after 1 s, but the export failed after 36 s with "shard 0 does not answer", in 3 runs of 3.

**Cause.** `Shards::ask_members` asked in turn and gave each member 30 s, even one that its survey had found silent. One such try used up its own 20 s, so there was no second round.

**Fix.** An order gets 4 s, twice what a node takes to refuse one. Silent members are asked last, and there are always three rounds, since a read of a large page keeps its 30 s. An import raises its floor in the same way.
Asking all members at once would have been quicker, but would have five nodes read each page when they are slowest.

**Test.** `an_export_outlasts_a_failover_beside_a_silent_site`.

**Cost.** An export of a shard whose members are all silent takes longer to fail.
