# An older export went in beside a newer one whose import had failed

Found by a fourth model tester of the restore fixes. It was a gap in [the guard against stopped imports](abandoned-import-leaves-objects.md).

**How it showed.** The newest export's import left one object out, and so held back a hall, but brought its checkout and cart. The export before it then imported with exit 0.
The cart had a ticket for a seat that the hall sold again.

**Cause.** The ledger's record of an end meant three things: that no id was left claimed, that the file no longer stood in another's way, and that the operator had given it up.
So a run that ended with objects left out cleared the way. And, as the tester suspected, `--abandon-unfinished` made a killed run look ended, so that running its file again
[freed ids under their mail](rerun-frees-ids-under-mail.md).

**Fix.** An end says which it is: all in, partly in, nothing in, or abandoned. A file that is partly in stays unfinished. Abandoning one says nothing about its claims.

**Rejected.** Exempting a run with `--start`, or a file of this very cluster, would spare a live cluster the option. But an operator can still fall back on an older export after either, and would get the same mix in silence.

**What stays.** Before `finish-upgrade` the ledger notes nothing.

**Cost.** Restoring a few objects into a live cluster leaves its file partly in. So the next restore there from another export is refused until it is given `--abandon-unfinished`.

**Tests.** `so_is_it_beside_those_of_an_import_that_left_others_out` and `to_abandon_a_killed_run_does_not_count_as_its_end`.
