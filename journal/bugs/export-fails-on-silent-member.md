**Open.** While one site is silent, a failover of a second can fail an export.

Covers `export-fails-on-silent-member`, found in this round by a model tester of the operator's tools.

**How it shows.** Of five sites with HTTPS, one was frozen, and another machine crashed just before the cut. Every shard had a leader after 1 s, but the export failed after 36 s with "shard 0 does not answer", in 3 runs of 3. It was also seen twice with two silent nodes of seven, during their repair. With a site that refused connections it took 1 s. Running it again works.

**Cause.** `Shards::ask_members` asks in turn and gives each member 30 s, even one that its survey found silent. One such try uses up its own 20 s, so there is no second round. An import raises its floor through the same function.

**A fix.** Give each try far less than the whole wait, or ask the members at once. A read of a large page on a slow link still needs its time.

**Test.** `known_bug_an_export_outlasts_a_failover_beside_a_silent_site`.
