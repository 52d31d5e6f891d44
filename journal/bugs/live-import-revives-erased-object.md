# Putting one object back revived another that had been erased

A model that tried 7224fecd as a new user found it.

**How it showed.** An account was deleted and restored with `import --start`. A customer who had been erased since the export came back too, and no line named them. When the steps were repeated, the account stayed empty.

**Cause.** `--start` chose only whose work began. The import still filled every free id of the file, and each of them at most once.

**Fix.** [A whole file needs a fresh cluster](../one-rule-for-restores.md), and `import --only` touches only the ids that it names. Its receipt is of the run and not of the file, so it can be repeated.

**Tests.** `an_object_goes_back_as_often_as_it_is_asked_to_and_an_erased_one_stays_erased`, and `a_whole_file_brings_neither_work_nor_deleted_objects_into_a_live_cluster`.
