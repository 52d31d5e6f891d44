# An export needed a temporary folder, and left hidden drafts

A model tester of operations found both at 7224fecd.

**How they showed.** With `TMPDIR` naming no folder, exports began to fail once an object passed 256 KiB, with only "No such file or directory". Exports that got SIGHUP or SIGKILL left files named `.tmpXXXXXX`,
which held part of the data and which no rotation removed.

**Causes.** A large object waited in `$TMPDIR` for its last record. Only a destructor removed the draft.

**Fixes.** Up to 2 MiB now waits in memory, and the rest in the export's own folder, which must have room for it anyway. With a pipe it is still `$TMPDIR`, and the error names that. The draft is opened with `O_TMPFILE`, so it has no name until it is whole.
Where that is not supported, as on NFS, it is `FILE.unfinished-…`, which can be seen. Catching SIGHUP would not have covered SIGKILL or a power cut.

**Tests.** `an_export_of_a_large_object_to_a_file_needs_no_temporary_folder` and `an_export_that_is_killed_leaves_no_draft`.
