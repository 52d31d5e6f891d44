# A restore dropped blocks, and ran the blocked work

A model tester found it, on real processes.

**How it showed.** An operator had blocked a timer that wipes sales. Seconds after the import it wiped the hall.

**Cause.** Blocks are only in the nodes' folders, and no export read them.

**Fix.** An export has them, and the import tells the nodes before any object comes. For an export from a store, nodes note their blocks in an object while a backup runs. A file with blocked work and no blocks raises a doubt. See [the design](../whole-or-shut.md).

**Cost.** While a backup runs, each change of the blocks costs a read by every node, and one write.

**Test.** `blocks_and_retired_arguments_come_back_and_resume_names_what_does_not`, `a_backups_export_has_its_blocks_and_the_places_of_each_and_resume_asks_for_a_new_backup` and `a_file_that_does_not_say_what_its_tenant_had_raises_doubts`.
