# An older export leaves the objects of an abandoned import

**Open.** What is left of [an import that takes over from another](takeover-keeps-other-files-keys.md).

**How it shows.** An import is killed, and an older export is imported in its place. An object that only the newer file had is still there, so the cluster holds parts of two cuts.

**Cause.** An import drops what another left only at the ids that its own file names.

**A fix.** The command would have to find the objects of the other file, and drop them or refuse to go on. The simulator's `import` stands in for the command, and must then do the same.

**Test.** `known_bug_an_older_export_leaves_no_object_of_an_abandoned_import`.
