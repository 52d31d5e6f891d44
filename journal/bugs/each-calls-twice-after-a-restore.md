# After a restore, `roost each` began again

A model tester found it, on real processes.

**How it showed.** A run had called 100 of 200 objects when the cluster was lost. The same command then gave those a second bonus.

**Cause.** A run's place is one of Roost's own objects, which no export had.

**Fix.** An export reads the places at its cut, and the import writes them back. A place from any other moment would skip objects or repeat them. See [the design](../whole-or-shut.md).

**Cost.** A live export makes six more rounds of small reads. A place may name an id that has been erased.

**Test.** `a_backups_export_has_its_blocks_and_the_places_of_each_and_resume_asks_for_a_new_backup`.
