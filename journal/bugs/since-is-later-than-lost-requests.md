# `since` was later than requests that the restore had lost

A model tester found it, on real processes.

**How it showed.** With one client's stamps 400 ms ahead, three lost charges were up to 150 ms older than `since`. With the old clocks an hour ahead and `--clocks-are-right`, `since` was the time of the import.

**Cause.** A backup is cut by stamps, which may lead the time. And the import used one time for both the floor of versions and `since`.

**Options.** A margin of ten seconds would harm hooks that undo all since then, as the manual once showed. Zero for an unknown time would have them undo everything.

**Fix.** `since` is a second before the cut, and no later than the exporting machine's clock says. If it is still to come, it is unknown, and `resume` needs `--since` for any hook that takes it. See [the design](../whole-or-shut.md).

**Cost.** A hook sees a second of work that the file has too. If all the old clocks were ahead, and by less than the time until the import, a backup's export cannot show it: only `--since` helps.

**Test.** `a_backups_export_has_its_blocks_and_the_places_of_each_and_resume_asks_for_a_new_backup` and `a_file_from_clocks_that_were_ahead_never_gives_the_time_of_the_import_as_since`.
