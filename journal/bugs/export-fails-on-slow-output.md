**Open.** An export into a slow but steady pipe fails on a healthy cluster.

Covers `export-fails-on-slow-output`, found in this round by a model tester of the operator's tools.

**How it shows.** `roost export -` wrote 50 MB or more to a reader that took 50 to 250 kB/s. Within 2 to 4 minutes it failed with "no member that keeps the cut is left", in 7 runs of 7. Full speed, 700 kB/s for five minutes, and one stall of 130 s all worked.

**Cause (read, not traced).** The output is written by blocking calls inside the futures that read the shards. Meanwhile the other replies are not read, and time out or are reset. The command blames each member in turn, and gives up after one round.

**A fix.** Write on another thread, and ask for a page only when there is room for it.

**Test.** `known_bug_an_export_goes_on_listening_while_its_output_waits` shows the cause: a waiting export does not even obey SIGTERM. The failure itself takes minutes and has no test, so try a fix on a slow reader too.
