# Importing one confined object stopped the whole continuous backup

Found by a model tester of the backup tools.

**How it showed.** A backup ran with no `--site`, so `roost move --confine` was refused. An import of a confined object succeeded. Its shard then shipped nothing, and no later time could be restored for any tenant.

**Cause.** An operator's order and an import's claim set a confinement by different paths, and only the first looked at the backup's stores.

**Fix.** Both call one check, at the owner. The command also makes it before the first object is sent, so that nothing is imported. `--place-anywhere` restores such an object unconfined, and names it.

**Cost.** A cluster whose backup does not fit a file's confinements must change the backup first.

**Test.** `no_import_brings_a_confinement_that_would_stop_the_backup`.
